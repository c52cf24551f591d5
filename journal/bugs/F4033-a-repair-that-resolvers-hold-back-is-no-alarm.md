# F4033: a repair that resolvers hold back is no alarm

**Found by** [the fourth independent test of the private log](../testing-the-private-log.md#the-fourth-attempt). A public log has it too.

**How it shows.** The registry hijacks a name, which the owner's monitor reports. It then undoes that in a statement which also breaks the zone, for example with an SOA record at an unrelated name. The monitor reports the repair, and succeeds.
A resolver with a whole copy holds that version back, and serves the hijack until its `--max-age`, by default a day. Its `/readyz` says that the zone is broken, but the owner is not told. A light resolver gives the repair.

**Cause.** A whole resolver judges each version, and a monitor does not. Witnesses check only the form, and a dishonest registry can skip its own gate.

**Fixed for a whole monitor,** as [F5056](F5056-a-held-back-repair-raised-no-alarm.md).

**Still open** for a light monitor, `lookup` and `check`, which lack the zone. Reading the edits is not enough: the removal of one record at any other name may break that name's signature, or may be harmless, and only that name's other records show which. To look up each edited name would be to keep a whole copy.
A resolver that holds a version back could refuse the names that differ in it, as it does under an unmet policy. That is untried, since a truncated zone would then cause an outage.

**Test.** `TestBugALightMonitorCannotTellThatARepairIsHeldBack` is expected to fail.
