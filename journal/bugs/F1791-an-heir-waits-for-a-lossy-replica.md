# F1791: a new leader takes no change while it fetches a lossy replica's

**How it showed.** In 2 of 3,000 seeds of `a-lossy-leader`, changes waited 4.2 and 6.8 s to be taken. A statement came every second meanwhile, and nothing was lost. But a tick waits for its change, so two and five were late, the worst at 7,332 ms.

**Cause.** A new leader first gathers the changes that waited at every replica that is in touch, so that none is dropped or overtaken ([F1500](F1500-leaders-in-quick-succession-drop-waiting-changes.md)).
The old leader lost 60% of its packets. Its 3.5 KB were asked for every 300 ms, and count only if all their packets come in one try.

**Fix.** A change that was said to be waiting is at most of the replicas. So once the leader has the backlogs of a majority, none of which has restarted since the last claim, the rest get only 300 ms. Without such a majority it waits as before.
To ask more often would help only with a backlog of a few packets.

| `a-lossy-leader` with 40 witnesses and 100 changes a second, seeds 5001 to 5150 | runs with a late tick | late ticks | the worst, ms |
| --- | --: | --: | --: |
| before | 6 | 13 | 6,466 |
| after | 3 | 4 | 3,515 |

On a later build, which also has [more parity](../a-new-leaders-first-segments.md), none of the 150 has a late tick, and the worst takes 2,486 ms.

That left three of the seeds 4000 to 6999, at 5 changes a second, with a tick of 5.4 to 7.4 s. There the lossy replica was the first to answer the hand-down, and so was part of that majority. The sound standby still followed it, and gave no answer.
Such a standby now answers once it follows the successor, which takes its backlog if that is of the same feed. The three seeds, 4536, 6395 and 6768, have no late tick. The other 2,997 were not played again.

**Tests.** `an-heir-waits-for-a-lossy-replica` in `checker/findings/` fails without the first fix, and `a-lossy-replica-hands-down` without the second.
