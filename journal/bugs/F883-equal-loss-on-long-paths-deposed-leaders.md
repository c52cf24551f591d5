# F883: on long paths that all lost alike, the followers deposed one leader after another

**How it showed.** A developer who attacked a fix of [F453](F453-a-lossy-leader-is-now-and-then-late.md), in the simulator. With all replicas at 100 ms and 10%, which counts as able, there was an election about every 5 s.
Ticks were late in 11 seeds of 12, at up to 4.4 s. At 39cba5d they were in 8 of 9. A leader that stays takes 1.9 s at most.

**Cause.** A follower compares the heartbeats that it misses with the keepalives that it misses from the other followers. Over a round trip of 100 ms both are sent twice. But only one copy of a heartbeat counted, and either copy of a keepalive.
So the leader seemed to lose 19%, and the others 4%. [F89](F89-replicas-at-the-edge.md)'s remedy began only at 500 ms.

**Fix** (`consensus/lossy.go`). Each copy of a keepalive counts, which left 4 seeds of 12 late. And F89's remedy begins at 400 ms, which left none of 15.

**Tried.** To begin it at 300 ms kept a lossy leader in office among replicas in Amsterdam, Sydney and São Paulo: 7 seeds of 15 were late, against none.

**Cost.** Among replicas that are 400 to 500 ms apart, a leader that loses between 40 and 75% more than the others keeps the lead for longer. Under 400 ms, chance still brings a needless election now and then: at 300 ms such a tick took up to 2,980 ms. That is part of F89.

**Tests.** `TestEqualLossOnLongPathsSeldomCostsAFailOver` saw 30 terms begin in five minutes without the fix, at each of two distances.
