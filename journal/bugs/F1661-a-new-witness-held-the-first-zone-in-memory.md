# F1661: a new witness held the first zone in memory, twice

**How it showed.** In the simulator, a wiped witness of a young log replayed the first batch, at half its link's rate. By reading, it held all the chunks and then their join, which is 3.6 GB at the target's size, on a machine of 1 GiB.
In an older log it jumped, and then fetched the same batch in the same way to fill its history. That gave up after five minutes, however well it went.

**Cause.** Package `fetch` could put a blob only in memory. And the choice between replay and a jump left the largest batch out of its sum.

**Fix.** The next batch counts if it is over 16 MB and not at hand. If it outweighs the zone that the witness has, it waits while a jump is brisk, and the jump's parts go to the disk.
An old batch of that size is fetched into a file ([`spool.go`](../../internal/protocol/fetch/spool.go)), which the ledger then keeps. Each 400 KB that has come buys a second more.

**Cost.** A new witness of a young log fetches the zone twice: once to sign, and later as history. Where a jump brings under 3 MB a second, the batch is still replayed from memory.
So is a missed re-signing, which is smaller than the zone.

**Tests.** `TestANewWitnessNeverHoldsAHeavyFirstZoneInMemory` fails without either half. `TestAHeavyBatchIsReplayedIfNoPeerGivesAPart` has the way back.
