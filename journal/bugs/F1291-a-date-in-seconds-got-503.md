# F1291: a date in seconds got 503

**How it showed.** A script that sent `Halden-Sent: $(date +%s)` was told to try again, for ever.

**Cause.** As milliseconds that is in 1970, which is older than any replica's memory.

**Fix.** A date before 1973 gets 400, which names the unit, unless the replica's own clock is that early.

**Tests.** `TestADateInSecondsIsRefusedByItsCause`.
