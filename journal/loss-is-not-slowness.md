# Loss is not slowness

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
| `thin-links` | 589 | 582 | 2,390 / **never** |
| `slow-from-the-start` |  |  | 1,463 / 1,763 |

With all degraded, the floor is 1.5 s: 0.9 s for the round and 0.6 s to store the certificate. The worst tick is the second or
third after the degradation begins, before any scout has shown it.

## What is still late

**A busy zone with all witnesses degraded.** At 30 changes a second a proposal is 10 KB, and three copies for everyone are 60 MB.
Such proposals stay with the relays, ticks wait over 3 s, the backlog makes the next proposal larger still, and within a few
statements nothing more is published while the fault lasts. It was so before, too.

We did let them go as a star when scouts were both slow and lossy. Simulated, that settled at 1.5 s after one or two late ticks.
With 2,000 real processes on a noisy machine it was a disaster: the machine was slow, the leader's own link lost what it sent,
the loss kept the star going, and it sent 70 MB a statement. **A leader can cause the loss that it measures.** So every copy
beyond the first now comes out of a budget of 12 MB a second, and a large proposal gets none. The cure is more likely to be
smaller proposals while the network is rough. That is not built.

**A leader on a thin link.** A star of 2,000 is 5 MB. At 100 Mbit/s that keeps Raft's heartbeats waiting for 400 ms, another replica
takes over, and it begins with a star. So once 500 relays have died, one leader follows another, and 9 ticks of 16 are
late, with the earlier rules as with these. `thin-links` fails in that way at full size (8 late ticks, and 3 before), although it passes with 500. It is no better
if the link drops what has waited 100 ms, as the lab's does. With 250 Mbit/s for the authority and 20 for the witnesses the worst wait is
585 ms, and with 1,000 and 5 it is 556. The cure is to pace direct asks by what the link passes, which the leader would have to measure.
A fixed pace that suits 100 Mbit/s would add 400 ms to every star. That is not built either.

## Wrong guesses

- That two relays are two tries. Their reports overlap, so only the better one counts: at 5% loss and a quarter dead, rounds
  took 690 to 790 ms through relays, and 380 ms as a star with copies.
- That a scout's second answer comes right after its first. On a busy machine it queues again, and overload looked like loss.
  The wait for it now follows the gaps that other scouts have shown.
- That a round which has reached 60% only needs asking. Its relays were judged halfway through, lost their trust, and took their
  reports out of the count with them. That old bug was a wait of 2.4 s under loss with no delay at all.
- That the median would do for a network of which half is slow. It flips from round to round, and a round that began as fast and
  then found its scouts slow waited 1.5 s more for its relays: 3,001 ms, in one of the new tests. Such a round now asks everyone.
