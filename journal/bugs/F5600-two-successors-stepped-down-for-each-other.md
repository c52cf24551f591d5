# F5600: two successors stepped down for each other

**Found by** `TestBugBusyReplicasAreNeverLate`, whose seed 154 met it after other changes of timing.

**How it showed.** The delays between replicas jump by up to 700 ms. Both standbys succeeded the leader at once, and then no statement came for 4 s.

**Cause.** The one with the lower ballot began its renewal, and the other stepped down for that. The first then got that replica's earlier refusal, and stepped down too, which ended the renewal. Nobody led or claimed until the next turn.

**Fix.** A leader whose renewal is under way takes no notice of a refusal that its renewal outbids. That is as if the refusal were lost, so it bears on no safety.

**Cost.** A deposed leader that has begun a renewal finishes it, and may take the lead back from its successor.

**Test.** That seed failed before. One more of 1,000 seeds had such a gap, number 216, and was not traced.
