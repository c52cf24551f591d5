# F2441: a leader with an uneven signer keeps the lead

**Found by** a model trying to break the last fixes.

**How it shows.** Its agent takes 460, 460 and 280 ms in turn, and 24 statements come in 30 s.

**Cause.** The fix of [F2242](F2242-a-slow-agent-kept-the-lead.md) goes by the last signature alone.

**Still open.** Not attempted. It should go by the mean of several.

**Test.** `TestBugALeaderWithAnUnevenSignerKeepsTheLead` is expected to fail.
