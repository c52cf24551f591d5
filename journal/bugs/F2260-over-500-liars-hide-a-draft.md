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

**Tests.** `TestBugAThirdOfTheWitnessesHideADraftFromAnEmptyReplica` is expected to fail.

**Still open.** If over a quarter of a roster of more than 100 lie, and a new leader hears no replica that has the last draft, it can stamp a second statement at that number. No second certificate comes of it, but there is evidence, and the log may stop.
