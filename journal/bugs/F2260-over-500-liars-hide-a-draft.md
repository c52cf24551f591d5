# F2260: over 500 liars hide a draft, and an honest authority stamps twice

**Found by** a model reviewing the threat model, where it is the limit L11. It is what is left of [F18](F18-an-honest-authority-stamped-two-statements.md).

**How it shows.** A draft is lodged on its panel, and stamped. The replicas lose their disks. The next claim hears only liars and witnesses outside the panel, and stamps another statement at that number.

**Cause.** 264 of 400 keepers meet every claim in an honest witness only up to 500 liars. 1,400 keepers would do so up to 799.

**Fix.** Every draft is lodged on a threshold: [`lodging.go`](../../internal/protocol/authority/paxos/lodging.go). Two things made that much cheaper than in the first try below.
After a slow lodging all are asked twice at once, as in a round, and then left to answer. And those whose answers should just make up the threshold are asked first.
A panel now serves only for checks. Wide claims and firm ballots stay, since they guard against a leader of an earlier release.

**Cost.** Simulated, with 2,000 witnesses, one run each. Every witness syncs every draft, where a fifth did.

| | a panel | a threshold | the same, in any order |
| --- | --: | --: | --: |
| `steady`, median wait in ms | 279 | 283 | 303 |
| its leader's messages, KiB and ms of CPU a statement | 2,957, 2,314, 133 | 4,682, 3,449, 198 | |
| `a-replica-away-in-the-worst-round`: worst wait, and late ticks of 12 | 2,873, none | 3,417, 2 | 3,028, 4 |
| `failover-after-a-lodging-on-slow-paths`, of 9 | 2,782, none | 3,831, 5 | 3,873, 3 |

On 100 Mbit/s the repeats held up the round before by 250 ms, so they now go after its asks, and the one that may not be needed after the small changes. To leave that one out when the answers had lately been ample made a tick late in `TestBugDetoursMakeTicksLate`. A batch there is slower: [F2603](F2603-drafts-take-a-batchs-room-on-a-thin-link.md). At four ticks a second, a leader of 2,000 was overloaded before, and is more so. Among 400 witnesses on one processor, repeats every 60 ms kept a backlog from passing, so those are only for the last 100.

So the worst round has lost its slack, which is now part of [F330](F330-lodging-in-the-worst-round.md). Three asks at once made 5 ticks of 12 late, by up to 290 ms. A third ask after 240 or 500 ms, and not 900, made 6 and 2 late.

**Tried.** Lodging every draft on a threshold is one constant, and would also delete wide claims, firm ballots and the wait for stragglers. These are simulated waits in ms, with 2,000 witnesses, one run each.

| scenario | a panel: median, worst | a threshold | a threshold, begun 900 ms before the tick on slow paths |
| --- | --: | --: | --: |
| `steady` | 271, 287 | 291, 299 | |
| `all-at-the-edge` | 2,177, 2,379 | 2,424, 2,524 | |
| `all-degraded-quarter-dead` | 2,151, 2,321 | 2,238, 2,527 | |
| `swallowers-and-a-sudden-edge` | 2,088, 2,184 | 2,271, 2,365 | |
| `a-replica-away-in-the-worst-round` | 2,482, 2,915 | 3,410, over 4,300 | 3,768, over 4,600 |
| `failover-at-the-edge` | 2,352, 3,233 | 3,241, one tick unserved | 3,737, over 5,100 |

The fifth is within the promise of 3 s, and 8 of its 12 ticks were late either way. The guess was that a longer head start would hide the lodging. It did not, perhaps because the leader then sends 38,000 messages a statement in place of 14,000.
On an ordinary day it sends 3,460 in place of 1,975, and every witness syncs each draft.

Two ways were only reasoned about. A claim that waits for 1,699 answers is exact, but stops the log while 1,500 are reachable. A threshold only while the paths are quick gains nothing, since the fault needs a split, which looks slow.
None of this proves that no way exists. Lodging down the tree, with signed answers that are added up, has not been built.

**Tried again,** for replicas that keep their disks. If a claim without most replicas waits for 1,500 answers, a draft that every replica has needs no more than today. Any other needs 302 of 400, or 1,300 of all.
That costs little on an ordinary day, but the same scenario is still late:

| all 2,000 are asked | head start | median, worst | late ticks of 12 |
| --- | --: | --: | --: |
| every 240 ms | 400 | 2,842, 3,252 | 6 |
| twice within 60 ms, and again after 900 | 400 | 2,966, 3,042 | 6 |
| the same | 500 | 3,714, over 3,900 | 8 |
| the same | 650 | 3,585, over 3,700 | 8 |

The second row misses by 42 ms, so a quicker round would pay for it. [The patch](../lodging-on-1300.patch) has the first row's lodging, and not the claim's side.
A claimant cannot do better alone: a draft that 799 liars hide looks just like no draft, 500 dead witnesses and two dead replicas.

**Tests.** `TestAThirdOfTheWitnessesHideNoStampFromAnEmptyReplica` and `TestADraftIsLodgedOnAThresholdWhateverTheReplicasHave`.
