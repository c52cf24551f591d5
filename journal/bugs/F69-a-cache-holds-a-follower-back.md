# F69: one slow cache held a follower with a policy ever further back

**How it showed.** A cache sent each payload just before the next server would have been asked. After five minutes the follower was at 173 of 300.

**Cause.** A policy's 1.5 s for a full certificate were also allowed for each payload, which waits for none.

**Fix.** A payload has the same time with a policy as without: 250 ms, and a second for each megabyte.

**Cost.** None.

**Tests.** `TestBugACacheHoldsAFollowerWithAPolicyBack`, the first case, failed before and passes now.
