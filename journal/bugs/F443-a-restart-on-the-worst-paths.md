# F443: after a restart of a sole replica on the worst paths, ticks are late

**How it showed.** In `attack --sole --edge` with 200 witnesses, the honest ones at 300 ms and 10%. A replica counts again 3 s after its start. The first tick after that took 5.0 s, and 6.2 s if a quarter were silent. Before statements were lodged it took 3.4 and 5.3.
On ordinary paths no tick was late under 59 strategies.

**Cause.** The steps add up: 1 s of listening for other replicas, 3 s to find the witnesses and inquire, and then over 2 s to lodge and sign what was pending, before the newest tick has its turn.

Each step guards against a second stamp ([F18](F18-an-honest-authority-stamped-two-statements.md)). The inquiry's 1.5 s for stragglers is the one that lodging may have made needless, and to drop it would not be enough.

**Tests.** `TestBugASoleReplicaIsOnTimeAfterARestartOnTheWorstPaths` is expected to fail.

**With one consensus** a trace showed one needless wait. A leader drafts nothing behind an overdue statement, and all that a restarted one adopts is overdue. So it drafted nothing for 2.5 s.
That time now counts from the end of its claim, which has shown that the witnesses are there. To count it from a hand-down too filled the window in an outage, as `TestTicksMergeInAnOutage` showed.

| the test's run, with 24 seeds | late ticks after the restart | seeds with none | the worst tick of a seed: median and worst, ms |
| --- | --: | --: | --- |
| before | 52 | 0 | 4,730; 5,465 |
| after | 24 | 2 | 3,233; 4,257 |

`TestASoleReplicaDraftsAtOnceAfterARestartOnTheWorstPaths` fails without that.

**The rest is round trips,** of 0.65 to 0.9 s each when 28 of 30 must answer. Connecting and claiming take 3.1 s, and having the last certificate held 0.7, before a change is taken. The first tick that counts was drafted by then,
so its marker waits an interval, and then a lodging, a round and the holders. To have that certificate held during the claim might save half of those ticks, and is not built. The test also has a late first tick, which is [F330](F330-lodging-in-the-worst-round.md).

**Still open.** If a sole replica restarts while all honest witnesses are on the slowest paths that count, statements are late for up to about 5 s after its start. Run three replicas, and restart one at a time.
