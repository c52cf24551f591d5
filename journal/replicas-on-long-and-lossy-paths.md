# Replicas on long and lossy paths

## The problem

A replica with 300 ms and 10% of loss added each way still counts as able. [The review](independent-review.md#findings) found that when
every majority includes one, ticks wait 8 to 16 s. A commit is then a round trip of 600 ms. A tick's change needed three in a row: its
own, its statement's and its certificate's. And each lost packet stopped the line for a round trip or more, first in the stream and then
in Raft, which answers a gap by probing. A fail-over was four more round trips.

## What we do

**Repeat by the clock.** Raft only finds where a follower's log meets the leader's. From there the leader sends whatever is
unacknowledged again every 40 ms, in appends of one packet, and the follower pieces them together in any order. A loss costs 40 ms on any
path. That replaced three earlier patches: a resend timer, a list of early appends, and a guess at what a stream was still carrying. Its
price is bytes: at most 32 KiB are repeated each time. With 40 witnesses and 5 changes a second, a leader with one slow follower sends
112 KiB a statement, and one that is slow itself 373, against 89.

**Two commits, not three.** A statement names changes that are only proposed. They are before it in the log, so it cannot be committed
without them. A new leader does the same with the changes that it inherits, and so begins a round trip sooner.

**An heir.** The leader names its nearest able follower, which stands after 400 ms of silence, without a random wait. We had added a round
trip to that time, for no reason: heartbeats come at the same pace from any distance. If a majority is over 100 ms away, and has been heard
since the leader was, the heir skips the pre-vote. That can depose a leader that only the heir had lost, so near replicas never do it.

**Hand over with the log.** Over a slow path a leader used to name its successor and resign. If the last entry had been lost, the successor
lost the vote, and there was no leader for 2.7 s. The request now names that entry and is repeated, and the leader stays until it is voted out.

## Numbers

Simulated, with 40 witnesses, for 30 s, twelve seeds a row, each with the fault at another phase of the tick. *Slow* is 300 ms and 10%.
Each cell is the median and the greatest of the runs' worst waits in seconds, and in brackets the runs with a late tick. *Never* is not
by the end of the run. The middle column has the above, but for beginning early. The last has everything, and also the new transport
and tree, so not all of its gain is the authority's.

| | before | after | at last |
| --- | --- | --- | --- |
| leader killed every 9 s | 0.79, 1.21 | 0.72, 0.79 | 0.71, 0.80 |
| the same, on three continents | 1.84, 2.91 | 1.37, 1.51 | 1.27, 1.40 |
| five on four continents, two killed every 9 s | 2.76, 3.29 (2) | 1.73, 2.25 | 1.65, 1.84 |
| leader slow | 2.25, 3.06 (1) | 2.05, 2.10 | 2.06, 2.13 |
| one at 150 ms and 5%, then the leader dies | 2.81, 2.84 | 1.33, 1.72 | 1.27, 1.52 |
| one slow, then the leader dies | 5.94, never (12) | 2.14, 2.60 | 2.08, 2.41 |
| the same, with 50 changes a second | never, never (12) | 3.01, 3.44 (6) | 2.16, 2.45 |
| one dead, then the leader slow | 5.17, never (12) | 2.43, 2.75 | 2.12, 2.24 |
| all three at 150 ms and 5% | 3.46, 4.64 (10) | 1.79, 1.86 | 1.76, 1.95 |
| leader and another slow | 7.07, never (12) | 2.67, 3.14 (5) | 2.12, **3.05 (1)** |
| the same, of five on four continents | 4.26, 5.78 (12) | 2.70, 3.66 (3) | 2.65, **3.58 (2)** |
| all three slow | never, never (12) | never, never (12) | **6.94, 7.27 (12)** |

## What is still late

- **All three slow.** Both ends add their delay, so a commit is 1.2 s. Two of those and a round of 0.8 s make every tick 3.2 s. Only serving
  a certificate before it is committed would help, and we will not. The 7 s is at the onset, when the leader takes the sudden silence for
  deafness and resigns. Eight more seeds showed the same: 3.14 to 3.29 s once it has settled, and 7 s at the onset in five of them. More patience
  would only turn those into 3.2 s too, and would slow every fail-over from a leader that really is deaf, so we left it.
- **A slow leader, when no other has a quicker majority.** A statement then takes 2.0 to 2.5 s, so a change that misses its tick is late. It
  can, if it is first sent to the other slow replica. Handing over to a healthy replica would save 0.6 s a tick from then on, but by our count
  costs one tick 3 s.

## Two things that we were not looking for

A leader handed over to a replica that had just become as slow as itself, because that one's figure was the least of its last four
round trips. It now reports its latest, and the leader still judges itself by the least.

One fail-over of five far replicas took 3.7 s. Two replicas had restarted together, and each asked the leader to tell the witnesses. The
leader's rate limit was for all askers at once, and the second asked again only after 5 s. By then it led, and knew 17 witnesses of 40.
The limit is now for each replica.

## With real processes

One run of 100 s with 30 witnesses, on a busy machine, before syncs moved to the background: a slow leader, its successor killed meanwhile,
two slow replicas, a rollback, and a burst that rewrites the root zone while the leader is killed every 11 s. No tick was late, the worst
took 2.43 s, and the burst 9.0 s. The review's run, with 40 witnesses, took 28 s over it. Its fail-over of 6.2 s did not recur. A new leader that
lacked the burst would explain it, and [that is mended](what-a-commit-costs-a-statement.md#large-changes-stay-out-of-the-log), but we
have not confirmed that it was the cause.
