# F562: a broken chain of NSEC3 records passed

**How it showed.** A tester of the clients removed a delegation from an NSEC3 zone, without `--force`. The gate took that, the resolver fed it, and Unbound answered SERVFAIL for the name.

**Cause.** Each name had to have its record, but no record had to have its name. Empty non-terminals needed none, and opt-out in one record excused every insecure delegation.

**Fix** ([`denial.go`](../../internal/dns/zone/denial.go)). Records and names must match both ways, empty non-terminals included. Only an insecure delegation, or what leads only to such, may be left out, and only where the record that covers it has opt-out.

**Cost.** One more hash for each empty non-terminal, and a sort of the chain. Witnesses check as before. A zone with such a fault that is published already takes its signer's next version.

**Tests.** `TestNSEC3RecordsAndNamesMatchBothWays` failed before and passes now. Zones from `dnssec-signzone` and `ldns-signzone`, with and without opt-out, still pass.
