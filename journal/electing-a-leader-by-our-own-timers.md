# Electing a leader by our own timers

## The problem

A fail-over has to fit in two seconds, together with the statement that it delays. It must not be set off by a busy
machine or by replicas on three continents. And the simulator must replay it from a seed, which etcd's Raft cannot do:
it draws its election timeout from a global source of randomness.

## What we do

A follower is never ticked. `consensus/election.go` calls `Campaign` when the leader has been silent for five heartbeats
(400 ms) plus two measured round trips, plus a draw from the machine's own randomness. A follower that finds that it was
itself woken late waits a little longer. Pre-votes are ignored while the leader is heard, so one deaf follower deposes
nobody. A leader that is about to apply many megabytes says so first; otherwise work that outlasts the timeout would
depose each leader in turn.

Since then the leader has come to name an heir, and the wait no longer includes a round trip:
see [replicas on long and lossy paths](replicas-on-long-and-lossy-paths.md).

## What went wrong

**Pre-vote does not prevent split votes.** We took the first test that passed as enough. After an unrelated change moved
the random draws, the same test missed its two seconds, four terms after the fault. When two pre-votes cross, Raft has
each replica grant the other's, and then both vote for themselves. With timers drawn from about 100 ms and packets that
take 5 to 15 ms, that is common.

We killed the leader 1 ms before a tick, 500 times, on virtual time (replicas 10 ms apart, 0 to 10 ms of jitter, 1% loss,
witnesses 80 ms away), and measured until that tick's statement was served:

| | elections that split | median | p99 | worst |
| --- | --- | --- | --- | --- |
| stock pre-vote | 73 | 690 ms | 1,510 ms | 1,930 ms |
| of two crossing pre-votes, the lesser log or ID withdraws | 0 | 685 ms | 770 ms | 780 ms |

A wider draw would make splits rarer too, but every fail-over would pay for it. We did not measure that.

**Handing over in an outage.** A leader that cannot reach witnesses should hand over to a replica that can. We first
compared each replica's count of reachable witnesses. But a leader learns within a second that witnesses are gone, and a
standby, which asks them nothing, does not. So in an outage each leader handed over to a standby that knew no better: one
test was in term 54 after half a minute, and each new leader asked every witness for every pending statement. Now, when a
statement is stuck, every replica polls the *same* 21 witnesses, and the leader hands over only to one that keeps getting
more answers. The same poll settles whose clock is wrong, which two replicas cannot do between them.

**A leader that had resigned kept the others waiting.** Each pulse that said so drew the follower's timer afresh, and the
pulses came faster than it ran out. The simulator found that.

## With real processes

`failover`, resized to 60 witnesses, on a machine that was busy with other work, before the fix for split votes, one run:
p50 348 ms, worst 1,017 ms, no violation.
