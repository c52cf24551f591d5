# F3260: four ticks a second overload a leader of 2,000

**Found by** `TestAccomplices`, after [F2260](F2260-over-500-liars-hide-a-draft.md)'s fix. Its interval was then raised to a second, which hid the bug.

**How it shows.** Only simulated. With 2,000 honest witnesses, no delay and an interval of 250 ms, none of eight ticks in 2 s is served. The leader spends 1.6 s of CPU and sends 72,000 messages meanwhile.
With an authority that equivocates, 800 accomplices get no two certificates at that interval. So a run with 799 shows little there.

**Cause.** A trace showed the leader sending 20,000 drafts in half a second, while it read 1,300 answers. It read at most 128 messages between two looks at its timers, and each look found thousands silent whose answers were in its queue. So it asked them again.
Real leaders on a full machine did the same: see [the table](../where-the-time-goes-by-phase.md).

**Fix.** While messages wait, a leader reads two for each ask that it sends (`pacer/asks.go`). With that and [drafts by the relays](../drafts-go-by-the-relays.md), the same run's worst tick takes 36 ms. With the relays alone it still collapsed, since they get no draft after a slow lodging.

**Tests.** `TestBugALeaderOfTwoThousandIsOverloadedAtFourTicksASecond`, with `-large`. `TestAccomplices` has its interval of 250 ms back.
