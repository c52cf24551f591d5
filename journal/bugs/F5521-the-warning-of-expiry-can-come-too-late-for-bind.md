# F5521: the warning of expiry can come too late for BIND

**Found by** a model [holding the gate against four validators](../as-strict-as-four-validators.md).

**How it shows.** A signer gives an RRset two current signatures, and then stops. BIND may fail when the first expires, and Halden warns only before the last does.

**Cause.** The zone's expiry goes by each RRset's last signature.

**Still open.** No fix has been tried.

**Test.** `TestBugTheExpiryGoesByAnRRsetsLastSignature`.
