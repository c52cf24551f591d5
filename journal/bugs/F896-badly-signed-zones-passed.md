# F896: five kinds of badly signed zone passed the gate

**How it showed.** A tester of the clients published each without `--force`, and a validating Unbound behind `halden resolver` answered SERVFAIL (D14, D42): records that only a revoked key signed; an NSEC record at a glue name;
part of an NSEC chain beside NSEC3; a wildcard's records and signature, copied to a name below it; and signatures that began a year later.

**Cause.** The check asked less than a validator does.

**Fix** ([`dnssec.go`](../../internal/dns/zone/dnssec.go), [`denial.go`](../../internal/dns/zone/denial.go)). A revoked key's signature is never a good one. A signature must count its owner's labels. All NSEC records must make one whole chain.
The gate and the resolver share those rules. The gate also refuses an RRset whose signatures all begin over an hour from now. The resolver does not judge dates, as before, and is not ready while its server refuses them.

**Cost.** The gate reads a signed zone twice more. A published zone with such a fault must be repaired: until then the gate refuses other changes.
The rule for NSEC records also refused valid zones of Knot and BIND. Since [F1041](F1041-spare-denial-records.md) it holds only beside ZONEMD, and elsewhere the resolver leaves those records out.

**Tests.** `TestAZoneThatUnboundWouldNotValidateDoesNotVerify` and `TestSignaturesThatAreNotValidYetAreRefused` failed before and pass now. The tester's five cases are refused.

**Attack.** A tester found no good zone of BIND, Knot or ldns refused. But early signatures passed in a log's first zone, and beside expired ones. Both are refused now, and the tests have them (`TestAFirstZoneThatIsNotValidYetIsRefused`).
