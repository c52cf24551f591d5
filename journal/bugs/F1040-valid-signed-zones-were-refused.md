# F1040: valid signed zones were refused

**How it showed.** The gate and the resolver refused zones that BIND's checker and a validating Unbound take:

- a name whose label is the NSEC3 hash of another name, which any registrant can register;
- an RSA key with an exponent of 2³¹ or more, or a modulus under 1,024 bits;
- an NSEC3PARAM record with a flag, which DNS servers ignore.

An NSEC3 record that shared its owner with a delegation also needed no signature.

**Cause.** The check took an owner for either a hash or a name, and it can be both. Go's RSA has limits that DNSSEC lacks.

**Fix.** An NSEC3 record only lodges at its owner ([`node.go`](../../internal/dns/zone/node.go)). Every signature is checked on its wire form, and RSA by plain arithmetic ([`signature.go`](../../internal/dns/zone/signature.go)).

**Tests.** `TestAwkwardZonesPassWhoeverSignsThem`, `TestRSAKeysOfAnyExponent` and `TestAZoneThatUnboundWouldNotValidateDoesNotVerify`.
