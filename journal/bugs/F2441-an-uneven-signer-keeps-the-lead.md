# F2441: a leader with an uneven signer keeps the lead

**Found by** a model trying to break the last fixes.

**How it shows.** Its agent takes 460, 460 and 280 ms in turn, and 24 statements come in 30 s.

**Cause.** The fix of [F2242](F2242-a-slow-agent-kept-the-lead.md) goes by the last signature alone.

**Fix.** It goes by a moving mean, in which each signature counts a quarter.

**Cost.** A signer that turns slow is noticed a few signatures later.

**Test.** `TestALeaderWithAnUnevenSignerGivesWay`.
