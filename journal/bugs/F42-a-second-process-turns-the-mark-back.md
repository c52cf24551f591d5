# F42: two processes with one state folder turned the mark back

**How it showed.** One process saw that a name was gone. Another, which had started earlier, then stored its lower mark, and a later lookup returned the name.

**Cause.** A client read the store once, and wrote it without a lock.

**Fix.** A client writes the mark only under the folder's lock, and only once its statement is proved against the mark that it finds there. It also reads the stored mark before it
accepts a head, so that a running client refuses what another has passed. A client with a policy takes the others' mark, but judges new handovers itself.

**Cost.** Two small reads for each head, and a lock for each new mark. A process that is paused while it writes holds up the others' writes, but no call past its deadline: at first it did, since a client waited for the folder's lock with its own mutex held (`TestAPausedWriterKeepsNoCallPastItsDeadline`). The lock is Go's `lockedfile`, which has one for Windows too; we have not run it there. In wasm only the clients of one process can share a folder.

**Tests.** `TestBugASecondProcessTurnsTheMarkBack`, the first case, failed before and passes now. `TestTheStoredMarkIsTheHighestOfAllClients` has eight at once.

**Attack.** A second reader went through the orders in which two processes read and write the folder, and found none that lowers the mark.
Both tests passed without the second reading under the lock, so `TestAFollowerDoesNotTurnTheStoredMarkBack` now holds that.
