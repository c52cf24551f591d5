# The last thirty milliseconds of a round

*Overtaken: these were measured on the first tree, which [one ladder](one-ladder.md) has replaced.*

## The problem

We had spent a long time on the lab's machine, and had taken the protocol's own share as given. In the simulator, where every node has a processor and a disk, `steady` took
249 ms: 13 to commit the statement, 16 for the certificate, 3 for the client, and a round of about 217 against a floor of 177. Jitter on four hops explains less than half of that gap.

The simulator's clock is virtual, so it can weigh a millisecond while the real machine's host is taking a third of the processors. We tried each idea in its crudest form, to see the most that it could give.

## The options

`steady` for 40 s with 2,000 witnesses, once each. The mean wait is good to about 1 ms.

| | mean wait, ms | messages to the leader, a statement |
| --- | --- | --- |
| as it was | 249.3 | 564 |
| the leader sends each relay two copies | 248.5 | 655 |
| each piece is sent twice | 247.7 | 563 |
| each report is sent twice | 247.3 | 852 |
| a piece waits 7 ms for company at its relay, not 15 | 246.1 | 672 |
| **3 ms** | 242.5 | 870 |
| **a piece goes to both relays as soon as one asks** | 243.6 | 567 |
| those two | 239.2 | 874 |
| those two, and all three kinds of copies | 236.1 | 1,524 |

Copies buy a second draw of the jitter, for packets that the leader cannot spare. The two in bold could be had for nearly nothing.

## One piece for both relays

A member answered each relay when that relay's own copy of the proposal came. So the two relays were two separate round trips, each with its own jitter, detour and chance of loss, and only the better
*report* counted. Now the first copy to arrive is answered to both, and the second is not answered. That is the same number of packets.

A piece can then reach a relay before the leader's proposal does. The relay keeps one such piece for each member. If a member has not yet been told of its new relays, which takes up to 25 s, it answers as before.

## Rushing only when it counts

Short waits cost 300 more reports, each a pairing for a relay and a waking for the leader. But only the pieces that arrive in a round's last moments can shorten it.

Relays used to guess those moments, as two thirds of the time until they saw the certificate. That includes the certificate's commit, so with far replicas they were still at leisure when the round should have ended.
Now the leader tells them, from the quickest of its last rounds. They wait up to 45 ms until 25 ms before that, 4 ms for the next 60, and 15 after. Once the statement is published, it is 45 again.

| with both changes | mean wait, ms | messages to the leader |
| --- | --- | --- |
| the rush begins 15 ms before the end, by the leader's clock | 250.0 | 525 |
| 25 / 30 / 35 / 45 ms | 242.8 / 241.1 / 242.1 / 241.7 | 557 / 566 / 577 / 598 |
| waits of 2 / 4 / 6 ms in it | 240.5 / 241.4 / 242.0 | 603 / 558 / 525 |
| as built, but without the leisure after publishing | 242.2 | 625 |
| **as built** | 241.9 | 592 |

The first row shows that the report's own way back has to be allowed for, so the leader now takes off the relays' round trip. The rush is bounded on purpose: on a starved machine pieces trickle in for a long
time, and a report for each would feed the overload. A leader that lies about the time can make a relay do 15 more pairings a round, or lengthen its own rounds.

Old and new, as mean / p50 / worst:

| simulated | before | after |
| --- | --- | --- |
| `steady`, 70 s | 249.6 / 249 / 261 | 241.9 / 241 / 252 |
| `five-relays`, 50 s | 248.2 / 248 / 265 | 241.4 / 241 / 250 |
| `bursts`, 70 s | 257.8 / 253 / 320 | 251.7 / 248 / 318 |
| `liars`, 70 s | 345.9 / 308 / 806 | 339.8 / 301 / 809 |

The leader gets 4% more messages in `steady`. With real processes we switched both changes on and off from one statement to the next, 50 of each, while the host took 8%. The median round was 274 ms
with them and 281 without, but the median wait was 320 against 319, and the rounds were spread over 80 ms by [the disk](the-queue-before-an-idle-disk.md#the-ceiling). So **the gain is shown in the simulator, and is within the noise on the machine.**

The time rides in the proposal, so the protocol is now `halden/4`, which cannot hear `halden/3`. Signing records hold proposals, and leave it out.

## A bug that it shook loose

The change moved the random draws in `TestStandInsCarryALargeProposal`, and it failed. A round that finds a group's relay dead takes the trust from its relays, and appoints a stand-in. The round before, long ended but still open, then
saw that *its* relay was not trusted, appointed another, took the trust from the first, and sent its large proposal again: 30 times in the test that we have added. Relays that have done their part are no longer prompted.

## Left

- **The nearest relays for the groups that end the round,** rather than for the furthest: 243.6 and 243.3 against 241.4.
- **One relay serving its members in reverse,** since 44 copies take 7 ms on its link: 240.9 against 242.2, which is about the noise.
- **Choosing a relay for each member.** Real routes are not straight. By the matrix alone, with Amsterdam leading, the 1,400th round trip is 171 ms directly, 172 by the better of two near relays, and **161** by the best of the
  90. With a quarter dead it is 272, 271 and 239. That is the largest gain that we know of. It needs groups by region as well as by distance, and a way to learn which relay suits which, and we have not built it.
