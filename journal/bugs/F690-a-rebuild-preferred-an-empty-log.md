# F690: a rebuild preferred the empty log of a start without disks, and undid a removal

**How it showed.** A tester with real processes removed a replica, and started all three once with their disks not mounted. One disk turned out to be sound, and all were started with `--rebuild`.
The removed replica voted again, and a waiting change that the sound disk had was gone. The change was lost with two sound disks too.

**Cause.** The empty folders had founded a group. Logs were ranked by their group's number, which since [F581](F581-a-disk-from-before-a-rebuild-never-rejoined.md) comes from the clock, so that one always won. The rebuild was then one from nothing.

**Fix.** A log that is in doubt and has no statement is *blank*, and counts for no more than an empty disk (`consensus/blank.go`). It is dropped as soon as a listed replica shows another group's log that is not blank, and no founder counts it until then.
With `--rebuild`, a blank log from an earlier run votes only while every listed replica is in touch, as an empty disk founds only then.

**Cost.** A bit in keepalives, which are no longer. Such a rebuild waits for a replica that is down, and says so. An earlier release does not say that its log is blank, and is ranked as before.

**Tests.** `TestARemovalOutlastsAnUnmountedStartAndARebuild` and `TestAChangeThatWaitedOnUnmountedDisksUndoesNoLaterOne` failed before and pass now. `TestTheLogGoesOnFromAnUnmountedStartIfAllDisksAreLost` guards the way on.

**With [one consensus](../one-consensus.md).** The start without disks publishes, with every order. A change that only waited on those disks is dropped, or it could undo a later one.
