# F441: a wrong clock ranked a forgotten draft above the one that was stamped

**How it showed.** In an attack on [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix. A sole replica's clock went back with its disk, or had been ahead before. A draft that it had forgotten then outranked the statement that it stamped next, and after one more restart it stamped that draft too.
With no disk lost, a new leader could lodge an uncommitted draft under a ballot that its successor had no way to know.

**Cause.** A ballot was the time of the leader's election by its own clock, and was not always in the replicated log.

**Fix** (`contest.go`). After an inquiry the ballot is the median of the witnesses' clocks, if that is above all that it has seen. Any other leader takes one more than the log's last, and commits it before it lodges anything uncommitted.
A sole replica's clock so plays no part. One of several uses its own only if it is elected without an inquiry, and has seen no ballot since it started from a compacted log. Replicas whose clocks disagree give way to each other, and
[L11](../../docs/threat-model.md#what-is-not-promised) keeps that assumption, on which the jump of a restarted replica's term rests too.

**Cost.** A new leader's first statement is lodged after its commit, and not beside it.

**Tests.** `TestAWrongClockDoesNotRankAForgottenDraftAboveAStampedOne` failed before and passes now. A second test was about ballots in the log of Raft, which has gone. `TestNoDraftIsStampedBeforeMostOfTheSetHaveIt` checks the rule that took their place.
