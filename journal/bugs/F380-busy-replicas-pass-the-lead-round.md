# F380: when all replicas are busy, the lead goes round, and the log waits longer than if it had stayed

**How it showed.** `flood-and-drain` at 7048615, on a shared machine, 50 s after the last fault. In a flood all three replicas stalled, for up to 1.7 s. The leader gave up the lead four times in 19 s,
"because its disk or its network is slow", and then nobody led for 0.3 to 3.9 s. Six ticks were late, the worst at 14.3 s (B13). All 40 witnesses signed each of that statement's three stamps. Nothing was lost.
In four busy runs on starved cores, leaders resigned 18 to 36 times.

**Cause.** `considerTransfer` in `authority/fitness.go` resigned after 250 ms in which its round trip was well above what another replica had last reported. Where all are busy by turns, one of them always looks better for a moment,
and at the onset its report is from before. The election then runs over the same slow paths, and the next leader does the same.

**Fix.** The leader compares itself with the other's slowest round trip of late, and only once it has a report that is newer than its own slowness. With waits of up to 700 ms, 24 seeds of 40 s now have 4 elections in all, and a longest gap of 4.0 s.
Eight seeds had 2 to 11 elections each, and gaps of up to 6.3 s. With waits of up to 300 ms there is one in about one seed of 200, for one of two reasons that are meant: another replica has stayed quick for seconds, or a follower has heard no heartbeat for an election timeout.

**Cost.** A leader that alone is slow resigns up to a round trip later. With 300 ms and 10% at the leader, the worst tick of 20 simulated seeds went from 2,072 to 2,340 ms. With 400 ms and 20%, and with 350 ms and 50%, it did not move.

**Tests.** `TestBugBusyReplicasPassTheLeadRound` failed before and passes now.

**Attack.** A second reader played the test with 40 seeds: 17 elections, and four seeds with a gap of over 4 s, at most 5.0. In the one that was traced, the leader still resigned at the onset. `TestBugBusyReplicasAreNeverLate` showed that.
The fix changed the worst tick of `sick-leader` in none of six seeds. In `rough/lossy-leader` it added 0.1 to 0.6 s in six of 36, and made one tick late ([F453](F453-a-lossy-leader-is-now-and-then-late.md)).
`TestReplicasThatHaveBeenBusyForAWhileKeepTheirLeader` was wrong to forbid the two that are meant. In the cases that another reader traced, nobody led for 0.1 s and 0.9 s. The test has its first workload, and excuses only the turns in which one of them has occurred.
[F534](F534-a-test-took-a-wait-for-a-round-trip.md) made the first of those excuses exact.

**Closed** by [one consensus](../one-consensus.md). `TestBugBusyReplicasAreNeverLate` passes its 200 seeds, with the same workload and the same limit of 4 s. In 60 seeds of that workload the longest gap was 3.5 s.

**A dropped hand-down.** Two seeds of 1,500 still had a gap of over 4 s. In the one that was traced, a standby began a hand-down, heard the leader again, and dropped it while another's promise was on its way.
That one could not go back, and waited 0.7 s for its turn. The first now takes its hand-down up again if the promise comes within 0.7 s, and leads 1.0 s sooner.
Without that limit it deposed a leader whose paths were no slower than the others'. To have the leader renew instead did not help: it resigned half a second later.
