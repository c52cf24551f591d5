# F1484: a flood of changes passed the lead round

**How it showed.** 100,000 changes a second were sent to a standby, on a busy machine. The leader resigned as slow, and so did each successor. Under 1,000 a second were confirmed, and one tick took 5 s.

**Cause.** The gate measured its work in bytes, so one step judged 1,300 short changes, and one wake took eight steps. For half a second the leader read no packet. A successor judged the backlog again in the same way.

**Fix.** Each change counts as 1 KiB more, a step judges at most 256, and a wake begins no step after 5 ms. A standby sends a change again no sooner than the gate can have reached it.

**Tests.** `TestOneWakeJudgesOnlySoManyShortChanges`. [The measurements](../ten-thousand-changes-a-second.md) show the rest.
