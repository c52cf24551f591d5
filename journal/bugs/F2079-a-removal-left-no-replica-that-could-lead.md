# F2079: a removal left no replica that could lead

**Found by** a model testing the authority.

**How it showed.** A sole replica was replaced by one whose firewall let no witness through. The removal was never confirmed, and the log stopped for good.

**Cause.** A removal asked only that another replica be in touch. And a standby that was the whole list counted itself a majority against the leader's link, so it deposed the leader at once, without any loss.

**Fix.** A replica that hears the witnesses is removed only if one that stays has the hellos of a threshold. A standby shuns a leader only if its link to some other replica is better.

**Cost.** A removal gets 503 until the witnesses have greeted the newcomer.

**Tests.** `TestASoleReplicaIsNotRemovedForOneThatHearsNoWitness`.
