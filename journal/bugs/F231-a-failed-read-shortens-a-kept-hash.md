# F231: one failed read made a handover unprovable for good

**How it showed.** A read failed while a pruned ledger jumped. It could never again prove its log from the handover, so no new node could start from it.

**Cause.** A sibling of F17. A jump or a fill stores the hashes of its frontier that the ledger lacks, and took a failed read for a lack. The one hash
then replaced a record of several, and below the floor nothing is fetched again.

**Fix.** A record of hashes is never replaced by a shorter one, and the write is given up if a read has failed (`ledger/record.go`). Nor does a number
leave the list of holes after a failed read, when a stray (F29) may pass for held.

**Cost.** While a sector under such a record fails, no jump or fill gets past it.

**Tests.** `TestAFailedReadDoesNotShortenAKeptHash` fails each read in turn, and fails without the fix. The rule for holes has no test of its own.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.
