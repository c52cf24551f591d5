# F5533: ticks are slow after a handover at 1,000 changes a second

**Found by** runs with 2,000 witnesses on 254 machines.

**How it shows.** In [one run](../the-target-on-separate-machines.md), 8 ticks of 90 were late around a change of the roster, and took up to 4.9 s. In [the two latest](../release-0-8-on-separate-machines.md#the-target) none was late, but three ticks took up to 2.1 and 2.6 s. So their p99 missed its aim of 1 s.

**Cause.** A roster that drops a witness shifts the stream's groups, so every witness looks up some 70 addresses. The leader answered a third of those, claimed, wrote the orders and began its tree anew, all at once. Its thread was full, and only the tick's own asks yielded.
The simulator had shown nothing, since its handover replaces the last witness. With the middle one dropped and nodes twice as slow, four ticks took 1.3 to 1.5 s.

**Fix.** [The leader keeps its tree, and other work yields while it is behind](../the-hold-the-successor-and-the-handover.md#the-handover). The worst of those ticks now takes 609 ms.

**Cost.** While the leader is behind, a lookup takes a second try, and an order up to three times as long.

**Test.** `TestALeaderKeepsItsTreeAcrossAHandover`.

**Open, and not shown in CI.** [On separate machines](../the-peak-on-separate-machines.md#every-run-of-the-peak) the worst tick around a handover took 718, 1,998 and 1,235 ms, and 4,127 without the fix, each with another share of the machines' time stolen.
In the run of 1,998 the client, with half of its time stolen, took 1.4 s for the handover. A leader with half of its time stolen has not been played there since the fix.
