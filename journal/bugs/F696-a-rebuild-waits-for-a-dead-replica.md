# F696: after a start without disks, a rebuild waits for a dead replica that is no longer configured

**How it showed.** A tester of F690's fix started three replicas on empty disks, lost one machine for good, took it out of `authorities`, and started the other two with `--rebuild`. They waited for the third for ever.

**Cause.** Their blank logs list it as a founder, and a rebuild waits for every replica that the log lists.

**Fix.** None yet. With `--rebuild`, a blank log whose founders differ from `authorities` could be dropped. F690's fix stays, since its bug undid confirmed orders.

**Tests.** `TestBugARebuildWaitsForADeadReplicaThatIsNoLongerConfigured` is expected to fail.

**Still open.** If all replicas have been started on empty disks without `--rebuild`, and one of them then dies for good, a rebuild waits for it even once it is out of `authorities`. Empty the data folders again, and rebuild.
