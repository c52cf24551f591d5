# F702: a rebuild never ended if a surviving disk listed machines that were gone

**How it showed.** A tester of the operator's tools destroyed two machines of three, listed two new ones in `authorities`, and followed the guide. No leader was ever elected, and no log said why (B23, D31).

**Cause.** A rebuild waited for every replica that the surviving log lists, whatever the configuration said.

**Fix.** With `--rebuild`, one that is out of `authorities` and has been silent for 10 s is given up, and those that are listed in its place become founders (`wantedAsFounders` in `consensus/members.go`). A rebuild that waits says so.

**Cost.** None. As before, the operator must make sure that no other replica still runs.

**Tests.** `TestARebuildGoesOnFromASurvivorThatListsDeadMachines` failed before and passes now, and so does the tester's case.
