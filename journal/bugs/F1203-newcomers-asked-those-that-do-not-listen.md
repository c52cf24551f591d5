# F1203: newcomers asked for the history those that do not listen to them

**How it showed.** With real processes, three proposed witnesses had each fetched at most about 100 of 3,500 old statements after 110 s.

**Cause.** Since the second fix of [F913](F913-a-newcomer-can-ask-only-the-replicas.md), witnesses in office drop a newcomer's questions. It still put each to two of them before it asked a replica.

**Fix.** A witness that the roster does not list asks a replica for old statements two times in three, beginning with the first. In the simulator, 90 statements take 8.7 s instead of 25.6 s.

**Test.** `TestNewcomersFetchTheHistoryAtFullPace` fails without the fix.
