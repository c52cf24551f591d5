# F443: after a restart of a sole replica on the worst paths, ticks are late

**How it showed.** In `attack --sole --edge` with 200 witnesses, the honest ones at 300 ms and 10%. A replica counts again 3 s after its start. The first tick after that took 5.0 s, and 6.2 s if a quarter were silent. Before statements were lodged it took 3.4 and 5.3.
On ordinary paths no tick was late under 59 strategies.

**Cause.** The steps add up: 1 s of listening for other replicas, 3 s to find the witnesses and inquire, and then over 2 s to lodge and sign what was pending, before the newest tick has its turn.

**Tried.** Nothing. Each step guards against a second stamp ([F18](F18-an-honest-authority-stamped-two-statements.md)). The inquiry's 1.5 s for stragglers is the one that lodging may have made needless, and to drop it would not be enough.

**Tests.** `TestBugASoleReplicaIsOnTimeAfterARestartOnTheWorstPaths` is expected to fail.

**With one consensus** the test's two late ticks take 3.8 and 3.9 s. The replica must still learn the witnesses' addresses, claim, lodge, collect and have the certificate held, and each is a slow round trip.

**Still open.** If a sole replica restarts while all honest witnesses are on the slowest paths that count, statements are late for up to about 8 s after its start. Run three replicas, and restart one at a time.
