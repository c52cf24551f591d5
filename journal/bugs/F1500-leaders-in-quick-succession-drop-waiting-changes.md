# F1500: leaders in quick succession dropped waiting changes

**How it showed.** With real processes on starved cores, where the lead changed every few seconds and no disk was lost. In `busy-shifts` 3,106 checks of changes with an early receipt failed, and in `flood-and-drain` 3,671:
those changes were never published. An early receipt confirms nothing, and no change with a statement's number was missing. Both runs had held before one consensus.

**Cause.** A new leader begins a feed of its own at once, and only then gathers what it inherits. If it was deposed before that, its feed hid the older ones from the next leader.

**Fix.** A leader inherits from every feed that is not yet secured in a later one.

**Tests.** `TestWaitingChangesOutlastManyHandDownsInARow`. The two runs show it only while leaders keep changing, which they no longer do with room.
