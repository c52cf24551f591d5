# F2671: Unbound's rate limit counted its questions to halden

**Found by** a model testing the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md). It concerns a stub zone, whole or light.

**How it showed.** With `ratelimit: 100`, 1,600 of 2,000 absent names got SERVFAIL.

**Cause.** The limit is for each zone whose server is asked, and halden is one.

**Fix.** Those files exempt the zone, by `ratelimit-for-domain`.

**Cost.** That limit no longer slows a flood of questions on its way to halden.

**Test.** `TestUnboundsRateLimitSparesHalden`, which failed before.

**Since [the guard](../setting-the-guard-up.md),** `TestAForwarderForEverythingGetsNoQuestionOfTheZone` plays this in place of `TestUnboundsRateLimitSparesHalden`.
