# F5023: the root's key answered for a signed domain behind the guard

**Found by** a model testing the guard.

**How it showed.** The root delegated a top-level domain whose name is the NSEC3 hash of `www.bank.tld`. That domain's own key signed an NSEC3 record at its apex, and a referral from the root carried it.
Unbound then answered its own question for `www.bank.tld DS` from that record, took the name for unsigned, and gave a client a false address.

**Cause.** The guard judged an NSEC3 record by its signer, and Unbound places it by its owner. The guard also left the TTL of a record with opt-out, which Unbound does reuse for DS questions.

**Fix.** NSEC3 records reach Unbound's cache of denials only in referrals. So the guard goes by the owner, and:

- removes every NSEC3 record that is one label below an unguarded root;
- lets no reply have both an ancestor's NSEC3 record and an NS record, since Unbound takes more replies for referrals than the guard does;
- removes an NSEC3 record at a child's own apex. A registrant whose domain is named as a hash could otherwise replace a record of the zone's chain in the cache.

**Cost.** If a zone between the root and the guarded zone has NSEC3, the resolver asks it once more about each unsigned domain.

**Not enough.** A TTL of 0 lasts until the second ends. `neg-cache-size: 0` keeps the last reply's records.

**Tests.** `TestNoReferralHasAnAncestorsNSEC3` and `TestWhatAChildMaySay`. `TestTheUnsignedNeighboursOfAZoneResolveUnderAParentWithNSEC3` shows that all four resolvers take such referrals.
