# F563: Ed448 signatures were never checked

**How it showed.** A tester of the clients replaced a DS record in an Ed448 zone, with no new signature. It was published and fed, and Unbound answered SERVFAIL.

**Cause.** A signature in an algorithm that the library lacks counted as good. That also excused a false signature in an algorithm that it has, if the zone had both.

**Fix** ([`signature.go`](../../internal/dns/zone/signature.go), [`keys.go`](../../internal/dns/zone/keys.go)). Ed448 is checked, and with it every algorithm that RFC 8624 asks of a validator. A signature in any other counts for nothing beside a key that can be checked.
A zone with no such key, as with DSA alone, is refused as the first zone, and later needs `--force`, whose refusal says that its signatures cannot be checked.

**Cost.** One more module, `cloudflare/circl`. Once a zone that cannot be checked is published, its changes pass if signatures are present and the chain is whole, or none could ever be made. Validators that lack the algorithm take it for unsigned too.

**Tests.** The Ed448 case of `TestZonesThatLdnsHasSigned`, the DSA cases of `TestTheKeysMustBeSignedAsATrustAnchorNeeds`, and one of `TestWhatIsRefusedAndWhatForceOverrides` failed before and pass now.
