# F79: liars deposed a healthy leader with a false time

**How it showed.** In slow rounds the replicas poll 21 witnesses for the time. Liars made the leader think its clock wrong, and it gave way in the middle of a round.

**Cause.** The poll alone decided. A majority of 21 is sometimes liars, even when the silent are counted.

**Fix.** Witnesses only settle a dispute: a clock is wrong if the poll says so and another replica's clock differs from it in the same direction. The poll's other use had the same flaw, since liars can answer one replica and not another. So a leader gives way for that after 1.2 s only if it hears fewer than half of those it needs, and otherwise after 3 s of being stuck.

**Cost.** If all replicas' clocks are wrong alike, the leader's log and `clock_offset_ms` say so, and `problem` no longer does. A leader that reaches only some witnesses is replaced 1.8 s later.

**Tests.** `TestBugLiarsDeposeTheLeaderWithAFalseTime` failed while it was marked, and passes now.

**Attack.** A second reader noted that liars can still tip the scale when another replica's clock does differ by over 125 ms. That was read, and not tested.
