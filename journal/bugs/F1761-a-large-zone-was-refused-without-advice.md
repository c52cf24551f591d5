# F1761: a zone over the limit was refused without the way out

**How it showed.** `halden submit --zone` with 530 MiB, to a log that states no limit, said only "the body is over 268435456 bytes".

**Cause.** The API refuses such a body before the gate sees it, and only the gate named `zone_limit_mib`.

**Fix.** The API names it too, unless the token has `--only`, whose bound no limit raises.

**Tests.** `TestAChangeOverTheLogsLimitIsToldTheWayOut`, and `by-hand over-the-limit`.
