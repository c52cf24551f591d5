# F3260: four ticks a second overload a leader of 2,000

**Found by** `TestAccomplices`, after [F2260](F2260-over-500-liars-hide-a-draft.md)'s fix. Its interval was then raised to a second, which hid the bug.

**How it shows.** Only simulated. With 2,000 honest witnesses, no delay and an interval of 250 ms, none of eight ticks in 2 s is served. The leader spends 1.6 s of CPU and sends 72,000 messages meanwhile.
With an authority that equivocates, 800 accomplices get no two certificates at that interval. So a run with 799 shows little there.

**Cause.** Since that fix each draft goes to all witnesses and not to 400, and the leader drafts at every tick however far behind it is. The second half is a guess: the overload was not traced.

**Tests.** `TestBugALeaderOfTwoThousandIsOverloadedAtFourTicksASecond` plays the 800 at 250 ms with `-large`. It is expected to fail, and allows no violation of a promise. `TestAccomplices` plays 799 at both intervals, and 800 at a second.

**Still open.** With 2,000 witnesses, keep the default interval of a second.
