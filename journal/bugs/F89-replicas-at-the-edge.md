# F89: replicas that are far apart make ticks late

**How it showed.** With all three replicas at 300 ms and 10%, nearly every tick was late, the worst by 7 to 13 s. With replicas on three continents, barely able witnesses and a fail-over, one took 4.0 s.

**Cause.** A statement is committed before it is stamped, and its certificate before it is served. Such replicas are 1.22 s apart, there and back, so two commits and a round of 0.8 s take 3.24 s. The worst ticks
came from elections, which take 4 s there. Those paths lose 19%, so now and then the followers missed 6 heartbeats of 16 and deposed a leader that was no worse than they.

**Tried.** Followers that are over 500 ms apart now need twice that evidence. That is kept: 16 runs of 40 s had 5 elections where they had 41, and the worst median fell from 10.7 s to 3.3. The five were at
the onset, when the leader saw its own round trips grow before it heard that the others' had, and resigned. It now waits for their news (F380): 24 runs of 12 s had 2 elections where they had 7. The 3.24 s could go only
with one of the two commits, and promises 2 and 3 rest on those. [F880](F880-a-leader-stepped-down-before-a-slow-path-could-answer.md) was another cause of elections at the onset, and since [F883](F883-equal-loss-on-long-paths-deposed-leaders.md) the 500 ms are 400.

**Cost.** Among replicas that far apart, a leader that loses between 40 and 75% more than the others keeps the lead for longer.

**Tests.** `TestReplicasThatAreAllFarAndLossyKeepTheirLeader` saw 18 terms begin in two minutes without the change, and none with it. `slow-replicas`, `far-replicas-at-the-edge` and `barely-able` in `checker/findings` are expected to fail.

**Attack.** By reading: among distant replicas a lossy leader must lose nearly every heartbeat before a follower ignores it, which is the cost above. Replicas that are near each other are not affected.

**With one consensus** `slow-replicas` has a median of 3.1 s: 820 ms until the plan is copied, 900 for the round, and 1,220 until the plan with the certificate is copied. `far-replicas-at-the-edge` has 2.6 s, and 4.4 at worst. On ordinary paths `target/continents` has no late tick.

We measured what any cure among the replicas could gain, by taking their waits out with no regard for safety. These are single simulated runs of 200 witnesses.

| late ticks, and the worst in ms | `slow-replicas` | `far-replicas-at-the-edge` | `barely-able` |
| --- | --- | --- | --- |
| as it is | 13; not served by the end | 4; 3,488 | 9; 4,056 |
| a certificate is served before it is copied | 11; 3,369 | 3; 3,720 | 7; 3,528 |
| nothing waits for a copy | 0; 2,892 | 5; 3,860 | 8; 3,144 |

The last could be made safe, by a ballot that gives up its hand-down. That is one more rule in the model and a field in the plan, for one scenario of three, so it was not built. The rest is the witnesses' three round trips.

**Still open.** If the replicas themselves are on the slowest paths that count, statements take about 3 to 4.6 s, and longer during an election; on three continents a fail-over can take over 4 s. Keep a majority of the replicas within about 50 ms of each other.

**The only majority has a slow leader.** `TestReplicasOnPoorLinks` has four seeds of this. One turned late, at 3,046 ms, when a message grew by a byte. Of 100 seeds, 25 have a late tick at a1858023, so the four had passed by luck. A statement takes four slow steps, about 1,900 ms, and a change that just misses one waits 1,000 more.

| head start, while a commit is slow | seeds of 100 with a late tick | median of the worst waits | median wait of seed 1 |
| --- | --: | --: | --: |
| 400 ms, as before | 25 | 2,966 | 1,926 |
| none, so that a forwarded change is in time | over 50 | 3,270 | 2,274 |
| 600 ms | 8 | 2,846 | 2,670 |
| 480 ms, which is kept | 10 | 2,906 | 1,806 |

The rest needs fewer steps.
