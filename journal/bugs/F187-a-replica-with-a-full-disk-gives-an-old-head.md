# F187: a lone replica whose disk is full gives an old head as the newest, and denies the statement after it

**How it showed.** `one-replica`, before the fix of F20 and after it. The disk filled up just as statement 52 was certified. The witnesses that hold the certificate served it, while for the 6 s of the fault
the replica gave 51 as its head (B9, D81).

**Cause.** The certificate goes to its holders beside its commit, which then fails. The replica still counts as current, since it is a majority by itself (`authority/serving.go`).
A lead: say 503 while a certificate that has been sent out is not committed within the lease.

**Tests.** `review/promises/check OUT '/one-replica$'`, in `review/findings/` as `full-certificates-go-with-the-disks`. It shows this only when the disk fills at that moment.

**Still open.** While the disks of a majority of the replicas are full, they can be one statement behind some witnesses without saying so. Make room.
