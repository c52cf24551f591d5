# F183: full certificates that were served are lost with the replicas' disks

**How it showed.** `rebuild@10` at 28af9af, once the checker no longer excused it: after all three disks were wiped, the replicas said 404 of 29 full certificates that they had served a minute before (D54).
`one-replica` shows it after a rollback or a wipe, also with the fix of F26. Statements and their first certificates are kept, since the witnesses have those.

**Cause.** Only replicas hold full certificates, and nobody can make one again. A lead: hand them to a few witnesses too, or let the first certificate stand in for every one that is missing, as it does for one that was never made.

**Tests.** `review/promises/check OUT '/(one-replica|rebuild@10)$'`, which `review/findings/` has as `full-certificates-go-with-the-disks`.

**Still open.** If the disks of all the replicas are lost or restored, so are the last hour's full certificates. Every statement keeps its first certificate, and a client with a policy goes on at the next full one.
