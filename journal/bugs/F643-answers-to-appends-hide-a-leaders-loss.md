# F643: answers to appends hide a leader's loss

**How it showed.** An attempt at [F330](F330-lodging-in-the-worst-round.md) made `TestBugALeaderThatLosesWhatComesInKeepsTheLead` fail. Its case then failed with 4 seeds of 400 without that attempt, and with 5 with it.

**Cause.** For [F171](F171-a-leader-that-loses-what-comes-in.md), a leader counts the heartbeats after which no answer came. While entries wait, their appends are repeated and each is answered twice, so one answer often gets through a loss of 80%.

**Tried.** To count only answers to heartbeats. No seed of 1,000 then failed, but a follower leaves those out while it answers appends, so a busy leader that was sound resigned (`TestLossesOnALongPathCostNoRoundTrips`). It was not kept.
In that run the rival for which it resigned was dead: its last keepalive still counted. Answers that name their heartbeat have not been tried.

**Tests.** `TestBugAnswersToAppendsHideALeadersLoss` is expected to fail.

**Still open.** A leader that loses most of the packets that come to it, and none that it sends, may keep the lead for some seconds, or longer if it is busy, and ticks are late meanwhile. Nothing is lost. Mend the link, or stop that replica.
