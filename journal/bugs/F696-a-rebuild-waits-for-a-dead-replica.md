# F696: after a start without disks, a rebuild waits for a dead replica that is no longer configured

**How it showed.** A tester of F690's fix started three replicas on empty disks, lost one machine for good, took it out of `authorities`, and started the other two with `--rebuild`. They waited for the third for ever.

**Cause.** Their blank logs list it as a founder, and a rebuild waits for every replica that the log lists.

**Fix.** With `--rebuild`, a blank log from an earlier run is dropped if its founders differ from `authorities` (`misfounded` in `consensus/blank.go`). It counts for no more than an empty disk there either.

**Cost.** None.

**Tests.** `TestBugARebuildWaitsForADeadReplicaThatIsNoLongerConfigured` failed before and passes now.
