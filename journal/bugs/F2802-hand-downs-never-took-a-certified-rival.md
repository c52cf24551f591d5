# F2802: the replicas handed the lead round, and never took a certified rival of their draft

**Found by** the simulator's storm 840313 at 8734b6c2.

**How it showed.** The authority cheated, and had a rival of its own draft certified. The log stood still for the 40 s that were left. Every 3 s a replica led for 20 ms, and two gave no old statement.

**Cause.** Each leader met the certificate, and stepped down. The rival had come under no higher ballot, so the next replica succeeded by a hand-down, which asks no witness and found the same draft. No leader lasted long enough to vouch for a standby, and none was away long enough for a standby to count as stranded.

**Fix.** `yieldToCertificate` in [`hearsay.go`](../../internal/protocol/authority/unheld.go). A leader that steps down for a certificate takes no hand-down of that claim again. It claims, and so takes the log from the witnesses. With that change alone, the storm publishes 103 statements in place of 21, and passes.

**Cost.** None was found. An honest rival has a higher ballot, which rules out a hand-down already.

**Test.** `TestReplicasGoOnFromACertifiedRivalOfTheirDraft`.
