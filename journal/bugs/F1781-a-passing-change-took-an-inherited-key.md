# F1781: a change that passed an inherited batch could take another's key

**How it showed.** By reading the fix of [F1701](F1701-an-inherited-batch-holds-up-every-change.md), and then in a test. A change had been answered with 202, and waited behind a batch. While a new leader judged that batch, another change came with the same idempotency key. It was published, and the first was dropped, although no disk was lost. No release had this.

**Cause.** A leader looks for a key among the changes that it has taken. Those that it has inherited are not among them until they are judged again.

**Fix** (`mayTry` in `passing.go`). A change does not pass while an inherited one has its key and another sum.

**Test.** `TestAnInheritedChangeKeepsItsKeyFromOneThatCouldPass` failed before.

**Since then** no change passes what a leader has inherited, and that file is gone. The test stays, in a form that holds with passing or without. `TestBugASmallChangePassesAnInheritedBatch` fails CI if a change passes again.
