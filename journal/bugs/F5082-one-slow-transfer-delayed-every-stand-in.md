# F5082: one slow transfer delayed every later stand-in

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** The primary pauses for 30 s during the first load. Much later the leader loses its path to the primary, and a version waits for 68 s, though an AXFR takes milliseconds.

**Cause.** A replica leaves a version to the leader for the time of two AXFRs, going by its own last one. That included the pause, and a replica that does not lead never measured again.

**Fix.** Each silence of the primary counts for a second at most. The comparisons in the background are measured too.

**Cost.** If a primary is always silent for long before an AXFR, a replica may stand in sooner than is needed, which costs the primary an AXFR.

**Open, and not shown in CI.** A first load that is slow throughout counts until the next comparison. While the primary makes a version every minute, a replica that does not lead makes none.

**Tests.** `TestOneSlowTransferDelaysNoLaterStandIn`.
