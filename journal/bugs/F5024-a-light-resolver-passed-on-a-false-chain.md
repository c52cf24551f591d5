# F5024: the registry's key answered for a signed domain behind a light resolver

**Found by** a model testing the guard.

**How it showed.** The registry published an NSEC3 chain with a record for the hash of `www.bank.tld`. The light resolver gave that record with the referral to another domain.
In the same second Unbound took `www.bank.tld` for unsigned, and kept a false address for it.

**Cause.** A light resolver cannot check the zone's chain, and relied on a TTL of 0. A resolver keeps such a record until the second ends.

**Fix.** A false record must be of no use even within its second.

| the false record | what stops it |
| --- | --- |
| NSEC3, for Unbound's DS questions | The guard takes them out of every referral, also a whole copy's. The resolver asks for the DS record |
| NSEC at a delegation, without the DS record that the log has | The light resolver sees both, and answers SERVFAIL |
| NSEC or NSEC3 that spans a domain | `setup` stops the resolver from answering with another name's denial. Without that, Unbound gave a wildcard's answer for a signed domain, and BIND and PowerDNS denied it. BIND takes the setting only in the operator's own `options` block, so `setup` puts it there, and `--undo` takes it out |

**Cost.** One more question to `halden resolver` for each unsigned domain of a zone with NSEC3. A light one answers it from the referral's proof.

**Tests.** `TestACosignedReferralLosesItsNSEC3`, `TestNoDenialHidesACosignedDSRecord` and `TestALightResolversFalseChainAnswersForNoDomain`.
