# F3870: a light monitor lacked the entry that a walk came to

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** The registry plants a wildcard, and removes a watched name's entry for one statement. Resolvers get the wildcard's records, and a light monitor reports no change.
Or the registry ends the walk above the name for a while, by a delegation or by removing the apex's entry or the key, and replaces the name's entry meanwhile. The light monitor never reports the new records, even if they stay.

**Cause.** The fix of [F3782](F3782-a-planted-entry-passed-a-light-monitor.md) kept further entries only for absent names. A missing apex or key was no alarm.

**Tests.** `TestAWildcardThatStandsInForOneStatementIsReported`, `TestAnEntryThatIsReplacedWhileNoWalkReachesItIsReported`, `TestALogThatLosesItsApexOrItsKeyIsAnAlarm`, `TestNoDrawnEntryChangesAnAnswerUnreported`.

**Fix.** For each name that it reads, a light monitor keeps every entry at which a walk could end: those on the way, and their wildcards. A missing apex or key is an alarm. Watched names that could not be read are printed again once they can.
