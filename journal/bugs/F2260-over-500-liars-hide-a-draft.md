# F2260: over 500 liars hide a draft, and an honest authority stamps twice

**Found by** a model reviewing the threat model, where it is the limit L11. It is what is left of [F18](F18-an-honest-authority-stamped-two-statements.md).

**How it shows.** A draft is lodged on its panel, and stamped. The replicas lose their disks. The next claim hears only liars and witnesses outside the panel, and stamps another statement at that number.

**Cause.** 264 of 400 keepers meet every claim in an honest witness only up to 500 liars. 1,400 keepers would do so up to 799.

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

**Tests.** `TestBugAThirdOfTheWitnessesHideADraftFromAnEmptyReplica` is expected to fail.

**Still open.** If over a quarter of a roster of more than 100 lie, and a new leader hears no replica that has the last draft, it can stamp a second statement at that number. No second certificate comes of it, but there is evidence, and the log may stop.
