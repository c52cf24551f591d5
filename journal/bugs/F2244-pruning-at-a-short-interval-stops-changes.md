# F2244: pruning at a short interval stops all changes

**Found by** a model testing the operator's tools.

**How it shows.** With `[keep]` on every node and an interval of 20 ms, no change is taken after a restart, until the pruned keys are ten minutes old.

**Cause.** Pruning keeps 600 statements, and a leader needs the keys of ten minutes.

**Still open.** Not attempted. Replicas should keep ten minutes, by the certificates' times.

**Test.** `pruning-at-a-short-interval-stops-all-changes`, in `review/findings`, is expected to fail.
