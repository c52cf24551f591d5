# F581: a disk from before a rebuild never rejoined, if the replicas had also changed

**How it showed.** A tester of the operator's guides replaced a replica, rebuilt from nothing, and restored one replica from before both. In every other run it stayed without a leader for good, and no order could become safe.

**Cause.** A disk enters only a group with a higher number, and a group founded from nothing drew its number at random. The other way in needs a majority of the old disk's own list.
For the same reason a log from before a rebuild could pass for better than one from after it. And a sole old disk that had been elected entered no group at all.

**Fix.** A group's number comes from the clock, unless a founder knows a higher one. For a wrong clock, or a group of an earlier release: a replica in doubt drops its log once it has for 3 s been in touch
with a leader of another group that is in no doubt, and with none such of its own (`consensus/groups.go`).

**Cost.** Five bytes more in each message between the replicas of a new group. A leader of version 5 does not say whether it is in doubt, and nobody gives way to it like this.

**Tests.** `TestADiskFromBeforeARebuildAndAReplacementRejoins`, `TestOneOfTwoGetsADiskFromBeforeBothWereLost` and `TestASoleDiskFromBeforeARebuildGivesWay` failed before and pass now.
