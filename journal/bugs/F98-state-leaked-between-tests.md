# F98: one test's clock leaked into the next

**How it showed.** `TestOnlyHeavyWorkWidens` failed 3 times of 40 with `-count=20`.

**Cause.** The meter of recent work is a variable of the package, and an earlier test left a made-up time in it.

**Fix.** Each test begins with an empty meter.

**Cost.** None.

**Tests.** The test itself passes with `-count=20`.
