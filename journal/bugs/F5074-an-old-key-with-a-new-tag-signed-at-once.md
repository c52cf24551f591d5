# F5074: an old key with a new tag could sign alone at once

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** A zone-signing key is published again with the flag 257, and seconds later signs alone. The gate takes that, and an Unbound with a warm cache fails.

**Cause.** The gate kept the age of each public key. A validator finds a key by algorithm and tag, and the tag changes with the flags.

**Fix.** The gate keeps the age of each algorithm and tag too, and goes by the younger of the two.

**Tried and dropped.** One table under new names is simpler. But a replica would then take the file of 0.8.0 for a gap in its memory, and let only five DS records go after an upgrade or a roll-back.

**Tests.** `TestAnOldKeyWithOtherFlagsWaitsLikeANewOne`, `TestKeysThatWereSavedWithoutTagsKeepTheirAge`.
