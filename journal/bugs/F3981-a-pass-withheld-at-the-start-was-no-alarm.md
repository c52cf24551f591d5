# F3981: a pass that was withheld only at the start was no alarm

**Found by** [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** A monitor starts without a pass that it needs, and the oracle refuses it once. The monitor goes past a hijack and its repair, then gets the pass, prints the present records, and succeeds.

**Cause.** The fix of [F3873](F3873-a-monitor-without-its-passes-skipped-changes.md) asked for the passes at the start, but the alarm was judged only at the end of the pass.

**Tests.** `TestAPassThatIsWithheldOnlyAtTheStartIsAnAlarm`, `TestNoRegistryShowsTwoThingsWithoutAnAlarm`.

**Fix.** A monitor that lacks a pass raises the alarm before it takes a statement.
