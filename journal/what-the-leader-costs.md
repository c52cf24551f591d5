# What the leader costs

## The problem

In `steady` with 2,000 processes the leader took 144 to 170 ms of CPU a statement. The aim is 60, and the first tree took 53 to 69.
The profile had no peak: a third was packets, and a quarter was Go's scheduler. So we counted packets by kind, and the leader's wake-ups, every 4 s.

We had blamed lost packets, each of which had a witness asked directly for four rounds. That was a small part. In the simulator a calm round has
about 55 asks at once and 25 when due, beside 440 reports. But **every new plan cost five rounds of asking everyone**, each with 2,000 asks, 2,000 pieces and
2,000 certificates. And a real network makes a plan about every 15 s in its first minute, while the witnesses correct the round trips that they measured as they all started.

## Three rules that were wrong

**A witness that the relays had never been tried on counted as one that they had failed.** Four good rounds are needed to bound what lying relays can do, and a relay
can only do harm to a member that was left to it. So now only such a miss costs four rounds. After a plan, or under a new leader, one good round is enough. The bound
is still one round in five. The fifth round of the old price was the relays' lookups: a relay now passes the proposal on as each address arrives.

**Certificates went directly to all who were asked directly.** A relay that is late still reaches its members, and nothing waits for a certificate. Now
they go directly only to those whom no relay reported in the last round. A plan now costs 4,000 packets, and it was 30,000.

**The leader woke for every packet.** A replica now reads its witnesses' socket at most every 4 ms, with the timer that [witnesses use for symbols](what-a-busy-witness-costs.md).
Raft has sockets of its own, and does not wait. The simulator does the same, and its median wait rose by 2 to 3 ms.

| 900 processes, 40 s, once each | no pause | 4 ms | 12 ms |
| --- | --: | --: | --: |
| wake-ups in a calm second | 580 to 680 | 410 to 460 | 260 to 450 |
| the leader's ms a statement | 70 | 67 | 73, on a busier machine |
| the median wait, ms | 251 | 252 | 265 |

That table would not have kept the pause. It pays when everyone is asked. With 2,000 processes on too few cores, seconds with about 2,100 asks took 262 and 282 ms
without it, and 163 and 223 with it. We did not bring back the first tree's lulls, which were longer and ended before the round did: the machine had to steer its transport for them.

## The figures

`steady` for 40 s with 1,000 processes on 14 cores, alternately. Other work took part of those cores. A standby, which serves readers and Raft and no round, took 30 to 45 ms.

| run | before: the leader's ms | KiB | wait p50 / p99 | after: the leader's ms | KiB | wait p50 / p99 |
| --- | --: | --: | --- | --: | --: | --- |
| 1 | 101 | 674 | 255 / 282 | 68 | 367 | 258 / 299 |
| 2 | 102 | 643 | 254 / 326 | 73 | 411 | 255 / 412 |

A third run of the new code, when the cores were quieter, took 58. A witness took 3.8 ms before, and 3.6 to 3.8 after. **We have no figure here for 2,000**, which starve 14 cores, so
that every group is late and everyone is asked. Expect it to miss 60: over half of that is gone before any round.

## Deadlines that were never in force

In one simulated `quarter` no group took the second step before 600 ms. A relay's round trip was fixed when it got its post, so that it could not buy time afterwards. But a leader that
starts with its witnesses fills the posts before any has measured one, and the guess is 300 ms. One such relay in the group that ends a round put off every group's deadline to 600 ms.
That was the "one tick's luck" between 648 and 949 ms in [the sixth results](the-sixth-results.md). A post's round trip may now fall, and still never rise.

## `liars`: mended for those who do not wait

In the round in which 500 first sign wrongly, the total failed at 319 ms, and the audit's pairings kept four cores busy until 1,011. Now a large roster's count is also verified
at half of the threshold, for one more pairing a round. The audit began at 175 ms, and the worst tick went from 1,116 to 906. Liars who keep their wrong pieces for the
second half gain that time back, so [the sum](../internal/protocol/README.md#the-sum) is unchanged. The kept attack `spoil-and-pester` went from 1,191 to 911.

By our reckoning, testing pairs in place of single pieces would save a quarter of the pairings against any liars. It needs blame by inference, and we did not write it.

## `five-relays`: still missed

The aim is a p99 of 1.5 times the floor, or 257 to 261 ms. The slow ticks are those in which both relays of some groups die, and further groups must make up for them.
Simulated at 2,000, with the pause, for the scenario's seed and the next three:

| the nearest relays go to | p50 | p99 |
| --- | --- | --- |
| the furthest groups, as before | 242, 244, 251, 247 | 267, 266, 259, 258 |
| **the furthest that a round needs while a tenth are away, then the nearer** | 241, 239, 243, 240 | 267, 264, 258, 251 |
| those nearest to that group, on either side | 243, 243, 247, 247 | 259, 266, 262, 255 |
| as the second, and silent relays get 50 ms in place of 80 | 243, 239, 243, 240 | 259, 259, 258, 251 |

We took the second for its median. The scenario's own seed has 1.56 times the floor. The last row misses too, and leaves too little for a relay whose reader is in a pause.
Doubling a relay's wait half as often changed nothing but the number of reports.

## What else moved

All 18 scenarios in `rough/` and the seven kept attacks were run before and after, once each, with no late tick. The slowest of them went from 2,213 ms to 2,079.
Where most witnesses are asked directly, the median is up to 35 ms longer, and 85 in `busy-half-degraded`. `quarter` has a worst of 667, `failover` 894 and `harder/schemers` 435.

Two faults in full certificates were mended on the way, each with a test. Two stamps of one statement could both finish, and the two certificates then had different stamps: now the first
to finish ends the other. And relays that spoiled a report after it was counted could keep a signer of the first certificate out of the full one: the audit of a round that is done now goes on from its result.
