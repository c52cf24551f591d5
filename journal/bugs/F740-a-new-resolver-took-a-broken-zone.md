# F740: a resolver with an empty folder fed a broken zone that a running one held back

**How it showed.** A tester suspected it, and a test showed it. After a zone without NS records, or without the signature of its key-signing key, had been forced, a new resolver offered it (D14).

**Cause.** Those two checks ask what the zone has lost since the last good one. With no such zone, it had lost nothing. [F671](F671-after-a-crash-a-broken-zone-was-fed.md) is the same after a crash.

**Fix** ([`version.go`](../../internal/dns/resolver/version.go)). With no earlier zone of that name, a zone must have all that it may not lose: NS records at its apex and, if it is signed and has key-signing keys, a signature of its DNSKEY records by one of them.

**Cost.** A new resolver also refuses a zone that never had those, and `/readyz` says why. DNS servers cannot use one without NS records. But one whose trust anchor lacks the SEP flag, beside a key that has it and does not sign, is sound, and waits until that key signs.

**Tests.** `TestAResolverWithAnEmptyFolderTakesNoZoneWithoutNSRecords` and `TestTheFirstZoneNeedsTheSignatureOfAKeySigningKey` fail without the fix. The first zone of the resolver's tests has gained an NS record.
