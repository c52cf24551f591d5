# F183: full certificates that were served were lost with the replicas' disks

**How it showed.** `rebuild@10` at 28af9af, once the checker no longer excused it: after all three disks were wiped, the replicas said 404 of 29 full certificates that they had served a minute before (D54).
`one-replica` showed it after a rollback or a wipe, also with the fix of F26.

**Cause.** Only replicas held full certificates, and nobody can make one again.

**Fix.** The leader deposits each with a panel of 64 witnesses, and saves or passes it on only once 33 have it on disk; in a small roster, over a quarter (`internal/protocol/deposit`, `authority/full/deposits.go`).
The panel follows from the roster's id, so a replica that has lost everything knows whom to ask. For any of the last hour's that no replica gives it, a leader asks the whole panel, checks what comes, and takes
the one with the most signers (`search.go`). Only if there is none does the first certificate stand in. After a handover the leader gives the last hour's to those who have joined the panel, which takes up to six minutes.

**Cost.** Four new messages. A full certificate comes a round trip to the panel and a sync later, and none is served while the panel is out of reach. In the simulator with 2,000 witnesses, the median wait for one in `steady` went from 1,250 to 1,389 ms,
and the leader sends 597 KiB a statement instead of 549. The wait for a statement stayed at 343 ms. Each of the 64 rewrites
a file of up to 40 KB, and keeps 2.5 MB on disk and in memory (32 MiB under a hostile authority). While over 600 witnesses run version 5, nothing is deposited.

It rests on one honest witness that has the deposit answering within 1.5 s, once half of the panel have. So it does not cover the loss of all the replicas' disks just after a handover that has replaced all its keepers.

**Tests.** `TestFullCertificatesOutlastTheDisksOfAllReplicas`, `TestALiarCannotSpoilTheFullCertificatesThatComeBack`, `TestNoFullCertificateIsServedOnTheWordOfAQuarter` and `TestFullCertificatesOutlastTheWitnessesThatFirstKeptThem`
fail without the fix. The first case is `full-certificates-go-with-the-disks` in `review/findings/`: `one-replica` and `rebuild@10` hold now.
