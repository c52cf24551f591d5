# F5521: the warning of expiry came too late for BIND

**Found by** a model [holding the gate against four validators](../as-strict-as-four-validators.md).

**How it showed.** A signer gives an RRset two current signatures, and then stops. BIND may fail when the first expires, and Halden warned only before the last does.

**Cause.** The zone's expiry went by each RRset's last signature.

**Fix.** The warning goes by the first signature that one of the zone's keys has made, except for the DNSKEY records, where all four validators take any current one. A new index has the RRsets whose signatures end at different times.
A resolver's `/readyz` still goes by the last. Otherwise every Unbound would call itself not ready for a signature that it does not mind.

**Cost.** The saved indexes have a new format, so a replica verifies a signed zone whole at its first start after the upgrade, and after a rollback.

**Tests.** `TestTheExpiryGoesByAnRRsetsFirstSignature`, and the oracle of the zone's property tests.
