# F783: a ZONEMD record of an unknown algorithm passed with any serial

**How it showed.** A tester of the clients gave a zone one ZONEMD record, of a private algorithm, and then raised the serial. The gate and the resolver passed that. Unbound dropped its copy of the zone (D14, D42).

**Cause.** Such records were ignored. Unbound compares their serials, and looks for two of one algorithm, before it finds that it cannot compute them.

**Fix** ([`zonemd.go`](../../internal/dns/zone/zonemd.go)). If a zone has only such records, each must have its serial, and no two may be of one scheme and algorithm. One record that matches is still enough.

**Cost.** Such a zone's serial cannot be raised without its ZONEMD records.

**Tests.** `TestADigestOfAnUnknownAlgorithmMustHaveTheSerial`.
