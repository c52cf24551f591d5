# F391: a draft that was never committed made the next leader drop the waiting changes

**How it showed.** The write storms found it, in about one of a thousand: a change was waiting, no disk was lost, and it was never published. Its sender had been told that the outcome was not known.

**Cause.** A statement is lodged as it is committed. If the power failed between the two, the next leader found the draft with the witnesses, and took that for a sign that its own log was old. It then [drops all that wait](F14-an-old-backlog-is-published-again.md).

**Fix.** A draft that nobody has signed, and that the leader's log could have made, is adopted without that (`couldHaveIssued` in `adopt.go`).
So is one with changes that the log lacks, if the log's last ballot is the draft's, and no other leader has taken a change since. Its maker then judged those after all that wait, and let them go first.
That ballot is in the log's entries and not in its state, whose form version 5 must be able to read, so at first it was unknown from a compaction to the next statement.
It now goes with the state, on disk and to a follower, in room that version 5 ignores (`memo.go`).

**Tried.** To lodge only what is committed, or only once its changes are. Each made 3 to 15 ticks late in `TestReplicasOnPoorLinks`, which has none. To wait only while the replicas are near still made up to 2 late, since a link can turn slow at once.
To judge the waiting changes anew cannot be done: the log does not hold the zone from which a difference was made.

**Cost.** Three more records of a few bytes at each compaction, and three numbers with each offer of an image.

**Tests.** `TestAStatementThatNoStandbyHasDropsNoWaitingChange` failed before in both cases, and passes now. So do `TestBugADraftWithAnUncopiedChangeDropsAWaitingOne` and `TestBugADraftJustAfterACompactionDropsAWaitingChange`.
A third held the memo, which went with Raft.
