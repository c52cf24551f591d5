# F601: a replica gives an ever older full certificate as the newest

**How it showed.** A tester of the core, at 7fc872c. A follower with a full disk answered `/full/checkpoint` with 200 and statement 38, while the leader had served 109 (D81).

**Cause.** A replica serves only the full certificates that it has saved, and gave the last of those however far its log had gone on.

**Fix.** It says 503 if its newest is behind its head, and either its disk has refused a later one, or it is behind by more than the 4 s after which one is overdue (`full.Store.Outdated`). By number it serves all that it has, as before.

**Cost.** `/full/checkpoint` is 503 for about a second after more than four statements have been published at once, and while a replica that was away fetches its first.

**Tests.** `TestAReplicaKnowsThatItsNewestFullCertificateIsOutdated` and `TestAnOutdatedFullCertificateIsNotGivenAsTheNewest`.
