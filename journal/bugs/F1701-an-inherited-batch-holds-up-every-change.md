# F1701: a batch that a new leader inherits holds up every change

**How it showed.** On [separate machines](../on-separate-machines.md), with 400,000 names on disk and replicas of two cores, each fail-over during a batch of 10 MB made two or three ticks late, by waits of up to 5.4 s. With several batches waiting it was up to 19 s. Statements went on, without changes. Fail-overs with no batch waiting were on time.

**Cause.** A new leader judged again all that it had inherited, one change at a time, and took no new change until that had ended (`judgeHeirloom` and `onForward` in [`desk.go`](../../internal/protocol/authority/desk.go)). Under one leader a small change passes a batch that the gate examines in the background. Here it waited as long as the examination took, which for a re-signing is that of checking every signature.

**Fix** ([`passing.go`](../../internal/protocol/authority/passing.go)). The inherited changes are surveyed in the background. A small change is then taken if the queue would let it overtake all that was inherited ahead of it, and no refusal binds it. None is refused meanwhile, since an inherited change may be what makes it valid.

Nothing passes a difference from a whole zone, which would then be stale, or more than 1,024 inherited changes.

**Tests.** `TestBugASmallChangePassesAnInheritedBatch` failed before. `TestAnInheritedBatchIsNotPassedByAChangeToItsNamesOrByARefusal` fails without either of the two limits.
