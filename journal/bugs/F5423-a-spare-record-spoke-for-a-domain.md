# F5423: a spare record made a signed domain unsigned, with a whole copy

**Found by** the model that fixed [F5024](F5024-a-light-resolver-passed-on-a-false-chain.md), looking for its siblings.

**How it showed.** The log had the signed domain `bank.co.tld`. The registry added a DS record of an unknown algorithm at `co.tld`, which is no delegation. Unbound, BIND and PowerDNS then believed an unsigned answer for the domain.
The domain's own records in the log had not changed. A spare NSEC record in a zone with NSEC3 also had BIND and Knot Resolver deny the domain, once a client had asked for that record.

**Cause.** A whole copy checks the zone's chain, and bears records beside it that no answer needs. But it served them when asked.

**Fix.** Whole and light resolvers answer SERVFAIL in place of:

- a DS record at no delegation;
- an NSEC record in a zone whose chain is NSEC3;
- a set with a second NSEC3 record, or with a wildcard's signature;
- an NSEC record below a signed delegation that lists NS without DS.

The third was reasoned, and not played against a resolver. A model testing the last hop got a forged address from Unbound by the fourth, and by an NSEC3 record for a hidden name, as F5370. The guard takes that record out of the referral that carries it.

**Cost.** A zone with such a record gets SERVFAIL for that question, or for the absent names that the record would deny.

**Tests.** `TestNoSpareRecordSpeaksForADomain` and `TestNoDenialMakesANameInASignedDomainUnsigned`.
