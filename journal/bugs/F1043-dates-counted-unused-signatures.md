# F1043: a zone's dates counted signatures that no validator uses

**How it showed.** BIND leaves its signatures on data that a new delegation hides. By the code, once such a one expired, the replicas would warn of the zone's expiry for good. And a signature by a key that the zone lacks could hide that the true one expires soon, or is not valid yet.

**Cause.** The expiry and the inception were taken from every RRSIG record.

**Fix** ([`dates.go`](../../internal/dns/zone/dates.go)). Only RRsets that need a signature count, and only signatures by a key of the zone that is not revoked.

**Test.** `TestTheCheckOfADifferenceAgreesWithTheWholeCheck`.
