# F4033: a repair that resolvers hold back is no alarm

**Found by** [the fourth independent test of the private log](../testing-the-private-log.md#the-fourth-attempt). A public log has it too.

**How it shows.** The registry hijacks a name, which the owner's monitor reports. It then undoes that in a statement which also breaks the zone, for example with an SOA record at an unrelated name. The monitor reports the repair, and succeeds.
A resolver with a whole copy holds that version back, and serves the hijack until its `--max-age`, by default a day. Its `/readyz` says that the zone is broken, but the owner is not told. A light resolver gives the repair.

**Cause.** A whole resolver judges each version, and a monitor does not. Witnesses check only the form, and a dishonest registry can skip its own gate.

**Still open.** Two ways are untried. A whole monitor could judge each version as a resolver does, but a light one lacks the zone for that. Or a resolver that holds a version back could refuse the names that differ in it, as it does under an unmet policy. A truncated zone would then cause an outage.

**Test.** `TestBugARepairThatResolversHoldBackIsNoAlarm` is expected to fail.
