# F5518: one unfit DS record fails its domain, even beside sound ones

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A registrant adds a DS record with a digest of the wrong length. Validators then fail for that domain.

**Cause.** No witness would sign that record, so it is [set aside](../setting-a-record-aside.md) under a private type. The signature no longer fits the DS records that are left.

**Fix.** `halden resolver` gives the record its own type back in an answer to a question for the DS records, so the signature fits. Unbound, Knot Resolver and PowerDNS then go by the sound record.
The referral has no DS records, so the resolver asks. BIND cannot read the unfit record, and tries again without EDNS. A referral would then succeed, and by our reading of BIND that could make it take the zone's server for one without EDNS. Ten cold starts did not show that, but it would fail the whole zone.

**What failed.** At first [any record of that private type](F5700-a-private-record-took-a-domain-down.md) was given out as a DS record.

**Cost.** One more question for such a domain, and a check of its signature for each answer.

**Open, and not shown in CI.** BIND still fails for the domain, and so does a validator that takes the zone by transfer. Either would need a signature of the sound records alone, which only the signer can make.

**Test.** `TestADomainResolvesBesideAnUnfitDSRecord`.
