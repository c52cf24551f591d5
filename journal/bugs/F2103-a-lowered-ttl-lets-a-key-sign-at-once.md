# F2103: a lowered TTL let a new key sign at once

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The DNSKEY TTL went from a day to a minute, and seconds later only a new key signed. Unbound had the old keys for a day.

**Cause.** A new key waited only for the last version's TTL.

**Fix.** The replicas remember when a longer TTL runs out, and a new key waits for that too.

**Test.** `TestANewKeyWaitsForTheLongestTTLThatMayBeCached`.
