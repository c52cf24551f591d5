# F1041: spare NSEC and NSEC3 records stopped the zone, or made Unbound fail

**How it showed.** Knot 3.2 leaves an NSEC record at the glue of a domain that was put on hold and released. Since [F896](F896-badly-signed-zones-passed.md) the gate refused that version, and all after it.
It also refused BIND's versions between NSEC and NSEC3. Those with part of a second NSEC3 chain passed, and Unbound then answered SERVFAIL for some names.

**Cause.** Unbound denies by the nearest NSEC or NSEC3 record that it has, whichever chain that is in. Authoritative servers never use the spare ones.

**Fix.** The gate checks only the chain in use, and the spare records are dropped before a zone is cosigned. [The entry](../spare-denial-records.md) has the options. [F1042](F1042-two-valid-zones-are-still-refused.md) is what is left.

**Tests.** `TestEveryVersionThatKnotSignsPasses`, `TestEveryVersionThatBINDSignsPasses` and `TestAHoldAndAReleaseStopNoZone`.
