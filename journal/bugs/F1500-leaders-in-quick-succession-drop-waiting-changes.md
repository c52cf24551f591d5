# F1500: leaders in quick succession drop waiting changes

**How it showed.** With real processes on starved cores, where the lead changed every few seconds and no disk was lost. In `busy-shifts` 3,106 checks of changes with an early receipt failed, and in `flood-and-drain` 3,671:
those changes were never published. An early receipt confirms nothing, and no change with a statement's number was missing. Both runs had held before one consensus.

**Cause.** Not traced. A new leader begins a feed of its own at once, and only then judges what it has inherited. If it is deposed before that is done, the next leader takes no backlog of an older feed, and none that it cannot fetch in time (`openDesk`).

**Tests.** Only those two runs show it, and only while leaders keep changing. There is no test in the simulator yet.

**Still open.** All of it. A sender who waits for the statement's number, or sends the change again, loses nothing.
