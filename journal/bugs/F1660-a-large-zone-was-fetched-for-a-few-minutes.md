# F1660: a large zone was fetched again for a few minutes' absence

**How it showed.** By reading, against the target's sizes. A witness that had missed 513 statements fetched the whole zone, and replayed nothing meanwhile. With 6 million signed delegations that is 1.8 GB in place of a few MB.
If the transfer itself lasted over 512 statements, as it does below 28 Mbit/s, the witness was as far behind at its end, and began again for ever.

**Cause.** The number was chosen for the root zone.

**Fix.** It is 512 statements for each 2 MiB of the zone (`isFar` in [`catchup.go`](../../internal/protocol/catchup/catchup.go)). A busy log is still weighed in bytes.

**Cost.** If every peer has pruned what the witness lacks, it finds that out after 10 s of replay, and only then jumps.

**Tests.** `TestALargeZoneIsNotFetchedForAFewQuietStatements` fails without the fix.
