# F3985: a name that was unknown was never reported

**Found by** the storms of [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** The oracle withholds a pass, which is an alarm. When the pass comes, the name's entry is unreadable, or the zone has no apex or key. The registry then mends that, and leaves the name removed.
The monitor succeeds from then on, and has never said that the name is gone.

**Cause.** The monitor owed a report of the name's records, and counted that as done once it had the pass, though it could print nothing. A restart also forgot the debt.

**Tests.** `TestANameThatWasUnknownIsReportedOnceItCanBeRead`, `TestNoRegistryShowsTwoThingsWithoutAnAlarm`.

**Fix.** The report is owed until the name can be read. A monitor that starts owes one for each name that it cannot read at its stored place.
A light monitor that has reported a name from the entries of a later statement reports it again when it gets there.
