# F1701: a batch that a new leader inherits holds up every change

**How it showed.** On [separate machines](../on-separate-machines.md), with 400,000 names on disk and replicas of two cores, each fail-over during a batch of 10 MB made two or three ticks late, by waits of up to 5.4 s. With several batches waiting it was up to 19 s. Statements went on, without changes. Fail-overs with no batch waiting were on time.

**Cause.** A new leader judges again all that it has inherited, one change at a time, and takes no new change until that has ended (`judgeHeirloom`, and `onForward` in [`desk.go`](../../internal/protocol/authority/desk.go)). Under one leader a small change passes a batch that the gate examines in the background. Here it waits as long as the examination takes, which for a re-signing was that of checking every signature.

**Tried, and taken out** (136cc606). The inherited changes were surveyed in the background, and a small change was taken if the queue would let it overtake all of them. That passed this bug's test.
Within half an hour it had caused three worse ones: [F1780](F1780-an-old-change-undid-one-that-had-passed.md), [F1781](F1781-a-passing-change-took-an-inherited-key.md) and [F1763](F1763-a-passing-change-was-dropped.md). Inheritance rests on a leader taking nothing new until it has settled, and each repair patched one more consequence of that. The last repair still left a loss.

**Fix, in part.** The rule stays, and the signatures are not verified again. That is for a batch of the last leader's own feed, under the same orders, while nothing before it has been dropped and no unplanned draft has a later change. Every other rule is applied anew. The replica's watch does not take the last leader's word, so the status stays true.

One examination on two cores of a shared machine, in memory, three times each:

| batch | before | now |
| --- | --- | --- |
| 60,000 delegations signed anew, 6.5 MB | 5.0 to 5.3 s | 0.8 to 1.0 s |
| 150,000 of 400,000 unsigned delegations moved, 9.1 MB | 1.2 to 1.4 s | the same work |

The runs on separate machines have not been repeated.

**Also tried.** To skip all rules but those on single names took 0.4 to 0.5 s and 0.7 to 0.9 s. But it leaves no index of the signed zone, so the next change would have to verify all that the batch was spared. The root of the judged zone, in the plan, was not built: it no longer matches once a small change has overtaken the batch.

**Cost.** If the last leader had its policy off, the next takes that leader's batch though a signature is wrong.

**Tests.** `TestTheSignaturesOfAnInheritedBatchAreVerifiedOnlyAfterADroppedChange`. `TestBugASmallChangePassesAnInheritedBatch` is expected to fail. It passes if the examination takes no time.

**Still open.** Other changes wait while each inherited batch is applied and held to the other rules, which is about 0.15 s for each MB here. To apply and survey the unsigned one takes 0.3 s by itself. An examination that had not ended under the last leader begins anew.
