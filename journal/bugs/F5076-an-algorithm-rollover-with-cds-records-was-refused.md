# F5076: an algorithm rollover with CDS records was refused

**Found by** a model testing the connector to the registry's signer, in 0.8.0. Release 0.7.1 took such versions.

**How it shows.** In the rollover of RFC 6781, section 4.1.4, the new key-signing and zone-signing keys sign before they are published. PowerDNS signs the CDS records with both. The gate refuses every version of that step, though validators take them.

**Cause.** The rule against two signatures by keys that the zone lacks exempted only the DNSKEY records. Key-signing keys also sign CDS and CDNSKEY records.

**Fix.** Those two types are exempt too. They are for the parent, and no answer about another name depends on them.

**Tests.** `TestTwoKeysMaySignCDSRecordsBeforeTheyArePublished`.
