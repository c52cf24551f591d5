# F2456: a leader that needs couriers keeps out one that could confirm orders

**Found by** a model testing the fixes to changes of leader.

**How it showed.** Two replicas reached four of seven witnesses, and were cut off from a third that reached all. Small changes went on, but no replica confirmed a batch or a token in 40 s. Release 2b0540e1 did the same in one run of two.

**Cause,** by reading. A minority claims the lead only if the log stands still, and a leader gives way only to a replica that it is in touch with.

**Test.** `TestBugALeaderByCouriersKeepsOutOneThatCouldPublishABatch`. With processes it showed in two runs of three.

**Still open.** Not attempted. It ends with either cut.
