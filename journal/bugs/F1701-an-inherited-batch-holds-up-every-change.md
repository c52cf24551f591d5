# F1701: a batch that a new leader inherits holds up every change

**How it showed.** On [separate machines](../on-separate-machines.md), with 400,000 names on disk and replicas of two cores, each fail-over during a batch of 10 MB made two or three ticks late, by waits of up to 5.4 s. With several batches waiting it was up to 19 s. Statements went on, without changes. Fail-overs with no batch waiting were on time.

**Cause.** A new leader judges again all that it has inherited, one change at a time, and takes no new change until that has ended (`judgeHeirloom` and `onForward` in [`desk.go`](../../internal/protocol/authority/desk.go)). Under one leader a small change passes a batch that the gate examines in the background. Here it waits as long as the examination takes, which for a re-signing is that of checking every signature.

**What would fix it.** Let a new change pass what is inherited by the same rule as at the gate and in the queue. That was not tried: until the feed is settled, `Take` does not heed the refusals in the orders, and a successor takes all that is in the feed for vetted.

**Tests.** `TestBugASmallChangePassesAnInheritedBatch` is expected to fail. It passes if the examination takes no time.
