# F67: three quick liars stretched a jump from 0.1 s to 7 minutes

**How it showed.** They said that one part of a snapshot was too large, until it was cut into 65,536 parts where 64 would do.

**Cause.** Three such claims made the transfer throw away all that it had, and start again with eight times as many parts.

**Fix.** The claims count only when no part has come for 1.5 s, and in the last half second of that every source and the replicas have been
asked for the disputed part. One honest answer ends the dispute.

**Cost.** When the number of parts really is too small, as a lying anchor can arrange, each eightfold step now takes 1.5 s.

**Tests.** `TestBugThreeLiarsHoldAJumpForMinutes`, which first showed it, failed before and now takes 0.2 s. `TestLiarsOnlyCostTime` keeps
its limit.

**Attack.** A second reader found no way for three claims to count while parts still come. With the wait taken out, the test takes 7 minutes again.
