# F243: a restarted replica waited for ever for newcomers that had never run

**How it showed.** Two mistyped addresses were added to a sole replica, which was then restarted. It never led again, and without a leader they could not be removed.

**Cause.** Since F8 it waits for those who may have joined, and its log listed them, so no change of the configuration helped.

**Fix.** It cannot tell that its disk is current, but its operator can. `--rebuild` already stands for the word that no other replica runs, and now ends this wait. The replica's log and the guide say so.

**Cost.** A replica that is left running with `--rebuild` lacks that protection of F8.

**Tests.** `TestNothingWaitsForReplicasThatNeverRan` failed before and passes now.

**Since [F702](F702-a-rebuild-waited-for-dead-machines.md),** `--rebuild` ends no wait for a replica. Only `--gone` does, for those that it names, so that cost is gone. `TestAnOldDiskThatIsCutOffFromTheOnlyOtherReplicaStopsNothing` has it.

**With [one consensus](../one-consensus.md).** Nothing waits for a listed replica, and `--gone` is deleted.
