# F981: any token for the whole zone could replace the zone's keys

**Cause.** Every token without `--only` could use `--force`, which overrides the gate's checks of DNSSEC.

**Fix.** Only the main token can, and one that is made with `--may-force`. The leader checks that too, as it does a token's names.

**Cost.** Existing named tokens lose the right. To leave it to them would have kept the unsafe default for every log that exists.

**Tests.** `TestOnlyATokenWithThatRightForces` and `TestTheRightToForceOutlastsACompactionAndARebuild`.
