# F60: a fork just after catching up made a witness panic

**How it showed.** A dishonest authority sent the last of a run of statements and a fork right behind it, and the witness dereferenced nil.

**Cause.** Catching up could move the ledger's head at the very end of a turn. Until the next turn there were two heads: the fork was examined against the ledger's, and the evidence made against the witness's own.

**Fix.** The witness follows the ledger before a turn ends, and examines candidates against its own head alone.

**Cost.** None.

**Tests.** `TestBugAForkJustAfterCatchingUpPanics`, the first case, panicked before, and now ends with evidence of the fork.

**Attack.** A second reader went through the places where the ledger's head can move, and found none that leaves two heads for a message to meet.
