# F908: on the slowest paths and a full link, a statement overtook its changes

**How it showed.** CI found it: after unrelated changes, one tick of `TestBugDetoursMakeTicksLate` took 3,036 ms. With six seeds, 25 of 66 ticks after the first took over 2,750 ms, so the test had passed by luck.

**Cause.** The asks of the rounds before fill a link of 100 Mbit/s, and a segment waits behind them for most of a second. Its time on the way was counted from when it was queued. So the statement named it
just after it had left, and the keepers had to wait for it: the lodging took 1,200 ms, where it takes 830.

**Fix.** While lodging is slow, a segment that nobody confirms is named only 600 ms after it has left (`MayLag`). Of those 66 ticks 2 now take over 2,750 ms, and the slowest 2,830.

**Tried.** Fewer repeats of a draft, to free the link. Alone that made one tick take 3,219 ms, and with the fix it gained nothing.

**Cost.** On such paths and such a link, a segment's changes can wait a tick more.

**Tests.** `TestBugDetoursMakeTicksLate` failed before and passes now, unchanged. Its first tick still takes 2,951 ms, which is [F330](F330-lodging-in-the-worst-round.md).
