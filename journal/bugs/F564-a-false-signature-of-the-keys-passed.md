# F564: a false signature by the key-signing key passed

**How it showed.** A tester of the clients sent a zone with a new zone-signing key, and the key-signing key's old signature. It was published and fed, and Unbound answered SERVFAIL for every name.

**Cause.** One good signature by any key was enough for the DNSKEY records, and the zone-signing key had made one. A validator asks for that of its trust anchor.

**Fix** ([`keys.go`](../../internal/dns/zone/keys.go)). Any unrevoked key with the SEP flag may be an anchor. So none may have only false signatures of the DNSKEY records, and if one signed them before, one must now.
At the gate that key must be in both the old zone and the new. A rollover to a key that was published ahead passes, and so does a revocation.

**Cost.** A few more signatures are checked for each change. To go from a key-signing key to one without the flag takes `--force`, and resolvers follow once the unused key is removed.

**Tests.** `TestTheKeysMustBeSignedAsATrustAnchorNeeds` failed before and passes now.
