# F69: one slow cache held a follower with a policy ever further back

**How it showed.** A cache sent each payload just before the next server would have been asked. After five minutes the follower was at 173 of 300.

**Cause.** A policy's 1.5 s for a full certificate were also allowed for each payload, which waits for none.

**Fix.** A payload has the same time with a policy as without: 250 ms, and a second for each megabyte. With over 750 KB of changes a second even that is too
slow, so a follower that is behind takes its next run from the next server whenever a payload has taken over half its time.

**Cost.** While it catches up on a thin link, a follower goes round its servers, and loses 250 ms a run for each that hangs.

**Tests.** `TestBugACacheHoldsAFollowerWithAPolicyBack`, the first case, and `TestACacheCannotHoldAFollowerBackWithLargePayloads` failed before and pass now.

**Attack.** A second reader read the change, and found nothing.
