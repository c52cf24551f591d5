# F433: a change that brought a key stopped all changes

**How it showed.** In an unsigned zone, two large changes were being offered as one batch, and a small change between them waited for the first. Then came a change with a DNSKEY record. None of the four was published, though statements went on. Only a new leader would have ended that.

**Cause.** While a change that adds keys or signatures waits, none may overtake another. The batch had been chosen before that, so it waited for the small change, which waited for the batch.

**Fix.** The leader chooses the batch anew if the order no longer allows it (`tendOffers` in `authority/ahead.go`).

**Cost.** What had been sent of that batch is sent again.

**Tests.** `TestAChangeThatSignsDoesNotStrandBatchesThatWereBundled` fails without the fix.

**Attack.** A second reader saw the test fail without the fix. In write storms that sign the zone and roll its keys among batches, every statement verified and changes went on. Those storms fail if changes to a signed zone may overtake.
