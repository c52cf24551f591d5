# F782: a false signature passed if a true one was beside it

**How it showed.** A tester of the clients replaced a DS RRset, and added its new signature without removing the old. It was published and fed. A validating BIND that forwards to that resolver answered SERVFAIL below the delegation (D14, D42).

**Cause.** One good signature was enough. [F564](F564-a-false-signature-of-the-keys-passed.md) had changed that only for key-signing keys.

**Fix** ([`dnssec.go`](../../internal/dns/zone/dnssec.go)). Every signature that names a key of the zone must verify, whatever its dates. When a key is added, the signatures that name it are checked, even at names that have not changed.

**Cost.** An RRset with two signatures takes two checks. A published zone with such a signature must be repaired: until then the gate refuses other changes, and resolvers hold it back.

**Tests.** `TestTheKeysMustBeSignedAsATrustAnchorNeeds` has two new cases, and no longer lets a stale signature of the zone-signing key pass. `TestASignatureIsCheckedOnceItCounts`.
