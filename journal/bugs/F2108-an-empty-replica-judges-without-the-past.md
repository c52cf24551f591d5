# F2108: a replica with an empty disk judged without the zone's past

**Found by.** A model that played the suspects of earlier reviews.

**How it showed.** The replica came to lead, and passed a zone that only a young key signed, or the loss of 9% of the DS records after 9%.

**Cause.** It took what it had not seen for long past. A replica with an old disk did likewise, and any forced change wiped the keys' ages.

**Fix.** What a replica has not seen, it takes to have happened just now, and it [asks the others](../judging-as-a-validator-would.md) for better. Force leaves the keys' ages alone. A lowered DNSKEY TTL cannot be guessed from the zone, so the leader notes among the orders how long the old records may be cached.

**Cost.** If no replica knows, as after the loss of all disks or at the upgrade, a key waits one DNSKEY TTL before it begins to sign alone, even if it signs beside another already, since that may have begun a second ago. The allowance for lost DS records then begins at five, and grows back over the next hours. Two new messages, which older replicas drop.

**Test.** `TestAReplicaThatWasAwayKnowsAKeysAge`, `TestAReplicaThatWasAwayKnowsOfLostDSRecords` and `TestAReplicaThatWasAwayKnowsOfALoweredTTL`.
