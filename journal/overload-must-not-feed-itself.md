# Overload must not feed itself

*Overtaken: the lesson stays, but deadlines no longer stretch with the load. See [one ladder](one-ladder.md).*

## The problem

The tree's answer to every trouble was to send more: ask the group directly, ask everyone, appoint a new relay, stamp
again. On virtual time that is always right, because each witness has a processor of its own and a late answer means a
dead or lying node. The first runs with 2,000 real processes showed the other case. There a late answer mostly means a
busy machine, and every remedy made it busier.

One `steady` run, with no fault but the 5% offline, never recovered from its own start. In about a minute the leader sent
1,058,000 proposals, replaced 770 relays, and got 16 statements out. At [the baseline](baseline.md) four of the eleven
scenarios collapse in this way, with the leader sending 20 to 149 MiB a statement.

This is not only an artefact of one machine. A large statement makes all 2,000 witnesses slow at once anywhere, and so
does the backlog of an outage.

## The loops, and what breaks each

| loop | what it cost | what breaks it |
| --- | --- | --- |
| Deadlines come from round trips alone, so a slow round raises the alarm, and everyone gets a third copy | an alarm in 15 of 15 rounds | **Scouts.** Eight random witnesses are asked directly in every round. Three times the median of their delay beyond the round trip is the slack in every deadline, and a round whose own scouts are slow gets more |
| Late relays are replaced, and each new one shakes hands with 45 members | 237 relays in 15 rounds; a handshake costs about as much as a statement | While scouts are slow, or for ten seconds after a restamp, a relay that answers is left in office, and no new plan is made |
| A full window is restamped every 2 s, and each stamp costs every witness a signature | 171 rounds for 13 statements | When nothing has been signed for 2.7 s, only the lowest number goes out; then four; then all |
| An outage leaves a full window, which 2,000 witnesses on one machine work off at about 2.2 statements a second while new ones keep coming | late ticks for 8 s after a cut was healed | No statement is issued while the oldest is 2.7 s overdue, so an outage leaves three. The design lets ticks merge only when the window is full |
| A relay that acknowledges late is sent the proposal again, and sends it to its whole group again | about three pieces sent for each signature | It only acknowledges again |
| A late witness is taken for dead, gets no certificate, and has to catch up | 942 of 2,000 thought reachable, with none dead | A late answer counts as a sign of life, and certificates go to all who are reachable |
| A proposal with 16 KB of changes goes directly to 2,000 witnesses: 32 MB, on the thread that runs Raft | replicas stalled for 1.4 to 2.4 s; term 45 after 70 s | A large proposal goes to a crowd without its changes, which witnesses fetch at a bounded rate, from relays first |
| The first statement after an outage carries the whole backlog | 45 KB; that statement took 5 to 10 s | Changes that have waited over 4 s get 6 KB a statement, and the rest goes as a batch |
| The signing record is recycled whenever it is full, which with large proposals is every second | 9% of all processor time in one profile | It may grow, and is recycled after a random wait of up to 40 s |

The scouts are asked directly because the obvious measure, how long groups have lately taken, is in the relays' hands:
stalling relays could stretch their own deadlines round by round. A quarter of liars cannot move a median far.

Two more came later. Busy machines measure longer round trips, which looked like witnesses that had moved: one run that collapsed made
six plans. Each plan is now kept at least twice as long as the one before. And a leader [can cause the loss that it
measures](loss-is-not-slowness.md#a-busy-zone-on-long-paths).

`halden-lab simulate --cores N` now has the witnesses share processors, so that such loops can be replayed. With 800 witnesses on two,
which is five sixths busy, a quarter signing wrongly took the waits to 2.7 s and rising under the rules above. With a star in place of
the second relay when all are slow, and fewer pairings spent on known liars, they peaked at 1.3 s and came down. At 98% busy, with large
proposals and dying relays, ticks are late under either.

## The lab's own loop

Part of the trouble was the instrument. The switch was up to 1.8 s late at the 99th percentile when the machine was full,
which deposed leaders, and each new leader began with a star. Its threads waited for a core 40 to 70% of the time,
although the witnesses ran under `SCHED_IDLE`: thousands of threads that wake often get far more than their weight.

| tried, on recovering from a cut of 800 | the switch's p99 lateness |
| --- | --- |
| each shard confined to cores of its own | 917 and 1,625 ms |
| four cores kept from the witnesses | 1,787 ms |
| real-time priority for the shards, two cores kept | 15 ms |

So the lab asks for real-time priority and goes on without it if it is refused. The report's `emulator` figures say
whether a run can be believed.

## Wrong guesses

- That a quiet tree needs no adaptive deadlines, since the star under it is always there. The star is the most expensive
  thing that the leader can do, and it was chosen exactly when the witnesses could least afford it.
- That near groups should be held to their own round trips. They have 150 ms to spare, and 19 of 46 groups were being
  distrusted for lateness that delayed nothing. They now have until the round as a whole is due.
- That `nice` might balance better than `SCHED_IDLE`. With it the switch was 53 ms late at p99 in `steady`, against 13, and
  restarting 500 witnesses gave waits of up to 5.9 s, against 1.3 s (the two builds also differed in other ways).
