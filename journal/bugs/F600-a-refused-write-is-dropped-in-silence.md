# F600: a leader whose disk refuses only some writes keeps the lead, and calls itself well

**How it showed.** A tester of the core, at 7fc872c. With 2 MB free at the leader, a change of 3 MB was not published in 120 s. With no free inode there, no replica got another full certificate.
Both times the leader logged nothing, had no `problem`, and `halden status` said "All is well" (D29, D54, D61).

**Cause.** Only the writes of the replicated log and of the ledger counted for a replica's fitness. Those of a large change, of the full certificates, of evidence and of the list of removed replicas were tried again, and their errors thrown away.
So were those of the ledger's sync, where a leader adopts or releases statements. A witness did the same with a batch that it was offered, with deposits and with evidence.

**Fix.** Every write that a node needs, and that fails, is logged and shown in its status. A replica that cannot sync its ledger is unable. One that fails at the other writes is *cramped* ([`fitness.go`](../../internal/protocol/authority/fitness.go)): it has a `problem`,
and as the leader it gives way after a second to a replica that is not cramped, and that hears the witnesses as well. No leader passes the lead to a nearer replica that would pass it straight back. A cramped replica still counts as able. So a change that is too large for every disk causes no lasting turnover, and leaves a leader that is really unable somebody to give way to.
The write of a large change is repeated less often the larger it is, since each try fills the disk for a moment. A witness shows any refused write as its `trouble`, and goes on signing what it can store.

Errors that stay unreported are of work that nobody needs: deleting a file that the next start deletes, and refreshing the cache of peers.

**Cost.** One byte at the end of each keepalive, which earlier releases ignore. A leader with too little room delays a large change by about 2 s. With the room back, a change of 100 MB waits for up to 5.5 s, where it was 0.5 s.

**Tests.** `TestALeaderWithNoRoomForALargeChangeSaysSoAndHandsOver`, `TestALeaderThatCannotSaveFullCertificatesSaysSoAndHandsOver`, `TestAReplicaThatCannotSyncItsLedgerSaysSo`, `TestAChangeThatIsTooLargeForEveryDiskStopsNothingElse` and `TestAWitnessTellsOfEveryWriteThatItsDiskRefuses` fail without the fix.
