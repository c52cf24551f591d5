# F1021: the gate passed expired signatures, a swapped key and a bad export

**How it showed.** A zone whose signatures had expired replaced a valid one, with a warning. A zone with a new zone-signing key did so with none. Unbound answered SERVFAIL after both.
An export without its final dots, or without its DS records, was published too.

**Cause.** Each of those zones is sound by itself. The gate compared a zone with the one before only for its delegations and its key-signing keys.

**Fix.** [`rollover.go`](../../internal/dns/zone/rollover.go) and [`losses.go`](../../internal/protocol/authority/gate/losses.go) compare the names that differ.
[The journal](../asking-the-servers.md#mistakes-that-every-server-loads) has the choices.

**What was left** became [F1023](F1023-a-new-leader-forgets.md) and [F1160](F1160-an-export-without-glue.md).

**Tests.** `TestWhichSignedZoneMayFollowWhich`, `TestLostDSRecordsAddUpOverAnHour` and `TestABadExportIsRefusedAndARegistrantsMistakeIsNot`.
