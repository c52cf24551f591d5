# F2024: deposed replicas gave 202 to a revoked token

**Found by** a model testing the authority.

**How it showed.** Two replicas were cut off, and the third confirmed a revocation. The two went on giving 202 to that token. Nothing of it was published.

**Cause.** A 202 needed only a leader whom most replicas followed.

**Fix.** A change with a named token is called waiting only after a check that began once the change was taken: the word of every replica, or of a panel of witnesses. The lease of 2 s would have left a gap. The main token cannot be revoked, and needs no check.

**Cost.** While a replica is away, such a 202 takes a round trip to the witnesses, and up to 400 ms more. If those are away too, the change gets 503, and so do those behind it.

**Tests.** `TestDeposedReplicasDoNotSayThatARevokedTokensChangeWaits`.
