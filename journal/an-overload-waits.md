# An overload waits

**The problem.** A backlog must delay changes and never a tick. Since [the stream fills its links](a-stream-that-fills-its-links.md), it can carry more than the witnesses' processors can take.
[On 254 machines](the-target-on-separate-machines.md#the-limit-again), with 6,000 changes a second offered, 3 ticks of 25 were late.

The leader held changes back only once a round took 1,250 ms. That mark is so high because liars can slow a round nearly that much, and they must not be able to throttle the zone.
But full processors show late. By the time of one such round, the witnesses have two more seconds of changes queued.

**The decision.** The mark of 1,250 ms now guards only the 2,000 changes a second that the manual promises, or 768 KB. The stream exceeds that rate only while rounds take under 400 ms, grows by a third a tick at most, and falls back at the first slower round.
It needs no new message or timer.

All runs are simulated, one each: `load/overload` for 24 s, with 128 witnesses in 16 groups, so that the leader sends as many copies as for 2,000. Cells are a tick's p50 and worst in ms, and the KiB that a witness sent for a statement, which follow the changes that were carried.

| the witnesses' cores; the leader's Mbit/s | before | no cuts in a rush | growing by an eighth | by a quarter |
| --- | --- | --- | --- | --- |
| 6; 1,000 | 443, **3,394**; 715 | 484, 2,152; 789 | 402, 466; 714 | 464, 628; 751 |
| 10; 1,000 | 426, 1,810; 1,273 | 247, 338; 842 | 249, 432; 987 | 250, 449; 1,025 |
| 6; 250 | 453, 1,293; 739 | 383, 1,344; 670 | 445, 549; 737 | |
| 10; 250 | 275, 363; 954 | 237, 310; 673 | 257, 393; 870 | |

We took a third, since with less a rush on idle witnesses needs over seven seconds to reach 1.4 MB a second, which a test demands. With 16 witnesses on one core the worst tick then takes 660 ms, where it took 2,871. With 20 it takes 763, where it took 1,485.
With 24, even 2,000 changes a second are too many, and the old mark rules as before: 1,147 ms in a run that grew by an eighth, against 994.

**On 254 machines** [no tick of 250 was late](release-0-8-on-separate-machines.md#the-overload) in two such overloads, and the worst took 2,368 ms.
The same build was slow for three ticks after a handover there, in both runs. The simulator shows nothing of that: `BenchmarkRushOfApprovals` at 1,000 changes a second has a worst tick of 389 ms with this rule and without it. So the rule is not cleared, but nothing points to it.

**The cost.** Where rounds take over 400 ms for other reasons, such as liars or long paths, the log carries 2,000 changes a second and no more. Near the witnesses' limit it carries up to a fifth less than it did.

**Wrong guesses.** We first blamed the extra cuts in a rush. But the three planned cuts alone can fill the processors, so [a rest from the extra ones](a-rest-after-a-slow-rush.patch) did not help, and taking them out helped little.
