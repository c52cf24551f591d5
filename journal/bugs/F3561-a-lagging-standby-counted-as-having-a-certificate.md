# F3561: a standby that lags counted as having a certificate

**Found by** the model of certificates, in the first build that serves a certificate before it is held. No release has it.

**How it shows.** One of three replicas is catching up, and another has a slow disk. The leader serves a certificate on its own sync and that of the replica which lags.
If the leader then loses its disk, the certificate is gone, although only one disk was lost. The statement gets another.

**Cause.** A standby synced the plan that has the certificate, and said so. But it could not put that in its ledger, and let go of it with the next plan.

**Tests.** `TestAStandbyThatLagsDoesNotCountAsHavingACertificate`, and the model's mutant `a-standby-that-lags-counts`.

**Fix.** A standby says that it has saved a plan only while its chain has all of that plan.
