# Loss is not slowness

*Overtaken: liars could steer these probes, and [one ladder](one-ladder.md) does without them. [What is late now](../docs/on-time.md#the-envelope) differs too.*

## The problem

A witness with 300 ms and 10% of loss added each way still counts as able. [The review](independent-review.md#findings) made
all of them so, and ticks waited 6 to 22 s. With a quarter dead, fourteen in fifteen of the rest must sign, and one ask reaches
only seven in ten: a proposal is two packets, and the piece is a third. That takes three asks, and there is time for hardly
more than one round trip, because storing the certificate takes another.

The tree did the opposite. It had learned that [slow witnesses must be left alone](overload-must-not-feed-itself.md), so it
stretched its deadlines, kept relays through which the delay is paid three times, and waited out each ask before the next.
Both lessons are right, and they call for opposite things on the same evidence, which is silence.

## The decision

**Each scout is asked twice at once.** A slow witness answers twice, however late. A dead one does not answer. Only loss makes
one answer once. So the same eight scouts, or 32 after a bad round, give two figures that do not disturb each other:

| figure | what it sets |
| --- | --- |
| the median delay | the slack in every deadline. Past 250 ms the round is a star with one relay a group, which is no more copies for a witness than usual |
| the share that answers once | how many copies a direct ask has, 80 ms apart, so that loss takes a third at most of those who can be spared |

With those two measured elsewhere, one rule is left in place of the six cases for going around relays: *the missing members of
a group are sent a volley when its time is up, if its relays have failed or the round is overdue.*

## What it does

The files of [`lab/scenarios/rough`](../lab/scenarios/rough), simulated, once each. Waits are in ms; "before" is `12ef3dc` and
"after" is `7558788`, between which the transport changed too. The tests play them with 120 witnesses.

| scenario | 500 witnesses, worst: before | after | 2,000, after: p50 / worst |
| --- | --- | --- | --- |
| `all-degraded` | 2,735 | 1,982 | 1,502 / 1,754 |
| `all-degraded-quarter-dead` | **6,949** | 2,068 | 1,567 / 2,221 |
| `all-at-the-edge` | **never** | 2,114 | 1,595 / 2,149 |
| `half-degraded` | 2,936 | 1,290 | 917 / 1,358 |
| `lossy-not-slow` | 2,485 | 978 | 386 / 921 |
| `a-bit-of-everything` | 2,966 | 1,296 | 930 / 1,543 |
| `jitter` | 2,607 | 991 | 674 / 848 |
| `high-threshold` | 1,219 | 993 | 407 / 840 |
| `degraded-relays` | 909 | 790 | 718 / 780 |
| `five-percent-loss` | 902 | 841 | 382 / 704 |
| `hunted-relays` | 497 | 564 | 345 / 397 |
| `one-way` | 442 | 451 | 353 / 429 |
| `no-distance` | 275 | 234 | 67 / 726 |
| `thin-links` | 589 | 582 | 2,390 / **never**, [since mended](#a-leader-on-a-thin-link) |
| `slow-from-the-start` |  |  | 1,463 / 1,763 |

With all degraded, the floor is 1.5 s: 0.9 s for the round and 0.6 s to store the certificate. The worst tick is the second or
third after the degradation begins, before any scout has shown it.

## A busy zone on long paths

At 30 changes a second a proposal is 10 KB. Such proposals stayed with the relays, and with all witnesses degraded ten ticks in a row
waited 3 to 10 s. Degrading only half of them was as bad, if a quarter were dead. A proposal of ten packets reaches seven in ten,
and whoever misses one statement is late for the next too.

We had once let them go as a star when scouts were both slow and lossy. With 2,000 real processes on a noisy machine that was a disaster: the
leader sent 70 MB a statement. **A leader can cause the loss that it measures**, and so every copy beyond the first comes out of a budget
of 12 MB a second. Two things had to be found, then: a cheaper way to reach everyone, and a safer sign that it is called for.

**Parities, not copies.** Copies do not fill each other's gaps. Three or four of them filled all that the leader could send, and
the worst wait was 3.3 s at 30 changes a second and 15.3 s at 50. One copy with two parities, and one more for every five packets, reaches 24 in 25.
The later copies of its volley go without the changes, for they only make up for lost pieces. That gave 1.8 and 3.0 s.

**Probes, not scouts.** A scout answers late if it is busy, or has missed a statement, so its delay ran to 2.3 s and said little. And the median
hides a slow half. A probe takes no work to answer. A round with a large proposal sends 32, and is *remote* if more of them are
slow than it can spare, those are slow alike, as no queue would make them, and a replica has answered promptly meanwhile.

Simulated with 2,000 witnesses, once each; waits in ms:

| changes a second | witnesses | before: late ticks, worst | after: p50, worst |
| --- | --- | --- | --- |
| 30 | 100 dead, the rest degraded | 10 of 24, 9,872 | 1,552, 2,039 |
| 50 | the same | | 1,664, 1,812 |
| 50 | 500 dead, 750 degraded | 11 of 16, never | 1,124, 1,705 |
| 50 | 500 dead, 1,500 degraded | | 1,903, 2,574 |

The price is 40 to 50 MB a second from the leader while it lasts, at 50 changes a second. `bursts` had no remote round in the simulator.
We did not build smaller proposals, which had been our guess at the cure: what they leave out must travel as a batch, over the same paths and
with more round trips, so one change would be on time at the cost of the rest.

## A leader on a thin link

A star of 2,000 is 5 MB or more. At 100 Mbit/s that kept Raft's heartbeats waiting for over 400 ms, another replica took over, and it began with a star.
In `thin-links`, 14 ticks of 18 were late. A fixed pace for such a link would add 400 ms to every star, and a measured one is
wrong whenever the machine is busy.

So the leader does not estimate a rate at all. It sends a probe to the other replicas after every 208 KiB, and **volleys wait while 832 KiB
are not known to have left**. The echoes then set the pace, whatever the link. A group that has answered while it waited is not asked.
With only that, a gigabit link passed about 50 MB a second, too little for a remote round, so the window also grows to what was confirmed in the last 40 ms.

Now no tick of `thin-links` is late, and the worst takes 669 ms. It took 986 ms when we made the simulator's link drop what has waited 100 ms, as the lab's does.
With the leader killed as well it took 1.3 s. Shortened public scenarios, simulated, in ms:

| | before: p50, worst | after |
| --- | --- | --- |
| `quarter` | 341, 682 | 344, 776 |
| `liars` | 366, 764 | 371, 820 |
| `bursts` | 300, 343 | 299, 338 |

Each worst is one tick of one run, so we played those two ticks with five more seeds, with and without the window. When the nearest 500 pause, the means are 695 and 691 ms.
When the relays begin to sign wrongly they are 817 and 787: **there the window costs 30 ms.** Remembering the widest window gave 814, and putting
off the leader's checks while volleys wait gave 819, so we kept neither.

## What is still late

- **A thin link and a busy zone together.** On 100 Mbit/s, at 50 changes a second, the death of 500 relays made 14 ticks of 18 late. Witnesses that are asked without the
  changes fetch them from the leader, and those answers do not wait for the window. [Here is what we did about it.](a-busy-zone-on-a-thin-link.md)
- **A thin link and far replicas.** Their echoes are late on any link, so the window grows with their round trip, and then it protects little.
  With replicas on three continents, one run of `thin-links` had no late tick and an earlier one had five.
- **The first ticks after everything goes wrong at once.** With a busy zone, a quarter dead and all the rest degraded in one instant, a round that is under way loses a
  round trip to finding that out. Of eight seeds, one had a tick of 3.0 s with 500 witnesses, and two had ticks of 3.0 and 4.3 s with 120.

## Wrong guesses

- That two relays are two tries. Their reports overlap, so only the better one counts: at 5% loss and a quarter dead, rounds
  took 690 to 790 ms through relays, and 380 ms as a star with copies.
- That a scout's second answer comes right after its first. On a busy machine it queues again, and overload looked like loss.
  The wait for it now follows the gaps that other scouts have shown.
- That a round which has reached 60% only needs asking. Its relays were judged halfway through, lost their trust, and took their
  reports out of the count with them. That old bug was a wait of 2.4 s under loss with no delay at all.
- That the median would do for a network of which half is slow. It flips from round to round, and a round that began as fast and
  then found its scouts slow waited 1.5 s more for its relays: 3,001 ms, in one of the new tests. Such a round now asks everyone.

## Twins that were one message

With real processes the leader sent 6 to 11 MB a statement in `quarter` and `liars`, and in the simulator 1.4 and 2.4. A trace of each round
showed why: after one bad round, every round was a star of three or four copies, for as long as 28 s, on a network that lost 1%.

The scouts had been asked by naming each twice in one `Send`. That makes one message, sent twice. If it fits in a packet it arrives twice. But
from about 1.2 kB it has two, jitter mixes the four, and the transport rightly puts one message together. So the scout answered once, which is the very
sign of loss, and a star counts as a bad round, so it never ended. The simulator delivers messages whole, and could not show it.

They are now two messages. In the next run in which 500 died and came back, the leader sent 1.6 MB a statement, against 9.7 in a like one before. We had
blamed these stars on the host, on the switch and on the leader's link, and had read the code more than once.
