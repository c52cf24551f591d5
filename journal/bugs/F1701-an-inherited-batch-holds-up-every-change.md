# F1701: a batch that a new leader inherits holds up every change

**How it showed.** On [separate machines](../on-separate-machines.md), with 400,000 names on disk and replicas of two cores, each fail-over during a batch of 10 MB made two or three ticks late, by waits of up to 5.4 s. With several batches waiting it was up to 19 s. Statements went on, without changes. Fail-overs with no batch waiting were on time.

**Cause.** A new leader judges again all that it has inherited, one change at a time, and takes no new change until that has ended (`judgeHeirloom` and `onForward` in [`desk.go`](../../internal/protocol/authority/admission.go)). Under one leader a small change passes a batch that the gate examines in the background. Here it waits as long as the examination takes, which for a re-signing is that of checking every signature.

**Tried, and taken out** (136cc606). The inherited changes were surveyed in the background, and a small change was taken if the queue would let it overtake all of them. That passed this bug's test.
Within half an hour it had caused three worse ones: [F1780](F1780-an-old-change-undid-one-that-had-passed.md), [F1781](F1781-a-passing-change-took-an-inherited-key.md) and [F1763](F1763-a-passing-change-was-dropped.md). Inheritance rests on a leader taking nothing new until it has settled, and each repair patched one more consequence of that. The last repair still left a loss.

**Tried, and taken out too** (c655f8a1). A new leader verified no signature of a batch that seemed to follow the same changes as before. The wait fell from 5.1 s to 0.9.
But a tester had a rival's empty draft replace the draft on which a re-signing rested, and the re-signing was published without it. No Go test has that story.

**Under power cuts.** On separate machines no re-signing got through between two cuts, and 116 ticks of 124 were late. `checker/scenarios/re-signed-under-cuts.json` is that run for one machine, with kills in place of power cuts.
Played once at 3fd3face, with seven witnesses on four cores, it published all four re-signings, after 17 to 32 s. Of 84 covered ticks 18 were late, by up to 14.7 s. All of those followed a restart of every replica, where [F2701](F2701-a-restarted-leader-checks-its-zone-first.md) adds to this bug.

**What may work.** Keep that rule, and make the examination short. A batch that the last leader took on this very zone, under the same orders, needs none. The plan would have to carry the root on which it was judged.

**Tests.** `TestBugASmallChangePassesAnInheritedBatch` is expected to fail. It passes if the examination takes no time.

**Ended.** Nothing is acknowledged before its receipt, and no leader inherits a queue. See [the entry](../a-queue-ends-with-its-leader.md). The paragraphs above describe the code and the tests before that.
