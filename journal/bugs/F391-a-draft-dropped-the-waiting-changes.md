# F391: a draft that was never committed made the next leader drop the waiting changes

**How it showed.** The write storms found it, in about one of a thousand: a change was waiting, no disk was lost, and it was never published. Its sender had been told that the outcome was not known.

**Cause.** A statement is lodged as it is committed. If the power failed between the two, the next leader found the draft with the witnesses, and took that for a sign that its own log was old. It then [drops all that wait](F14-an-old-backlog-is-published-again.md).

**Fix,** in part. A draft that nobody has signed, and that the leader's log could have made, is adopted without that (`couldHaveIssued` in [`adopt.go`](../../internal/protocol/authority/adopt.go)).

**Tried.** To lodge only what is committed, or only once its changes are. Each made 3 to 15 ticks late in `TestReplicasOnPoorLinks`, which has none. To wait only while the replicas are near still made up to 2 late, since a link can turn slow at once.
To judge the waiting changes anew cannot be done: the log does not hold the zone from which a difference was made.

**Cost.** None.

**Tests.** `TestAStatementThatWasNeverCommittedDropsNoWaitingChange` failed before in both cases, and passes now. `TestBugADraftWithAnUncommittedChangeDropsAWaitingOne` is expected to fail.

**Still open.** If all replicas stop just as a statement is made, with a change in it that only the leader has yet, other changes that were waiting can be dropped. None of them was confirmed. Send a change again until it is, as `halden submit` does.
