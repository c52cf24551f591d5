# F183: full certificates that were served were lost with the replicas' disks

**How it showed.** `rebuild@10` at 28af9af, once the checker no longer excused it: after all three disks were wiped, the replicas said 404 of 29 full certificates that they had served a minute before (D54).
`one-replica` showed it after a rollback or a wipe, also with the fix of F26.

**Cause.** Only replicas held full certificates, and nobody can make one again.

**Fix.** The leader deposits each with a panel of 64 witnesses, and saves or passes it on only once 33 have it on disk; in a small roster, over a quarter (`internal/protocol/deposit`, `authority/full/deposits.go`).
The leader draws the panel, and draws again if it completes no deposit in 2 s, and then in twice as long each time. For any of the last hour's that no replica gives it, a leader asks the whole roster, checks what comes, takes
the one with the most signers, and deposits that anew (`search.go`). Only if there is none does the first certificate stand in. After a handover the leader gives the last hour's to those of the panel who are new to the roster, which takes up to six minutes.

**Cost.** Four new messages. A full certificate comes a round trip to the panel and a sync later, and none is served while the panel is out of reach. In the simulator with 2,000 witnesses, the median wait for one in `steady` went from 1,250 to 1,389 ms,
and the leader sends 597 KiB a statement instead of 549. The wait for a statement stayed at 343 ms. Each of the 64 rewrites
a file of up to 40 KB, and keeps 2.5 MB on disk and in memory (32 MiB under a hostile authority). A witness whose release keeps no deposits counts as having each, so the protection is whole only once all are upgraded.

It rests on one honest witness that has the deposit answering within 1.5 s, once a threshold have. For a handover that replaces all its keepers, see [F910](F910-full-certificates-went-with-the-retired-witnesses.md).

**Tests.** `TestFullCertificatesOutlastTheDisksOfAllReplicas`, `TestALiarCannotSpoilTheFullCertificatesThatComeBack`, `TestNoFullCertificateIsServedOnTheWordOfAQuarter` and `TestFullCertificatesOutlastTheWitnessesThatFirstKeptThem`
fail without the fix. The first case is `full-certificates-go-with-the-disks` in `checker/findings/`: `one-replica` and `rebuild@10` hold now.

**Attack.** A second reader broke it three ways: [F420](F420-deposits-stalled-in-an-upgrade.md), [F421](F421-32-chosen-witnesses-stopped-the-deposits.md) and [F422](F422-a-search-believed-too-soon.md).
With all three disks and a quarter of the witnesses gone, 3,257 certificates came back in 160 s of virtual time once the rebuild was over. The change to `wire/cost_test.go` only lists the new kind.

**Later.** No witness is excused any more, and in a roster of up to 58 nothing rests on the 1.5 s: [F1121](F1121-two-full-certificates-of-one-statement.md).
