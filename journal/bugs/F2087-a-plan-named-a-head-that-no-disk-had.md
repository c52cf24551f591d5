# F2087: a plan named a head that no disk could make good

**Found by** a storm (seed 184771738781).

**How it showed.** Statement 12 was published, and the leader changed. The replicas lost power, and all witnesses were restored. Every node came back at 11, and no claim ended.

**Cause.** A ledger is synced seldom, since the journal's plans have each statement and its certificate. But a replay takes no certificate from an earlier leader's plan, for another may have been served. So the successor's plan, with its head at 12, replaced the only copy.

**Fix.** Before such a plan, a replica journals the certificates that it has served of the last one. To sync the ledger there would put a wait of unknown length into every fail-over.

**Cost.** None. A head that a claimant has only fetched from witnesses rests on them until its ledger's next sync.

**Tests.** `TestAStatementThatWasServedJustBeforeAFailOverOutlastsAPowerCut`.
