# F2804: a proposal did not wait for the stamps that a claim may have missed

**Found by** a model checking a record of the core, by reading.

**How it showed.** After a claim that had missed over 15% of a large roster, a withdrawal waited for eight statements. A proposal, which ends the last one just as well, was confirmed after two.
No handover to a replaced roster was shown. It would take a leader of an earlier release, which lodges with a panel only, and then lost disks and liars.

**Cause.** Only withdrawals and refusals were given that wait.

**Fix.** `admitsOrder` in [`order.go`](../../internal/protocol/authority/order.go) gives it to proposals too.

**Cost.** After such a claim, `halden roster propose` takes up to eight ticks.

**Test.** `TestAnOrderThatEndsAProposalWaitsAfterAClaimThatHasMissedWitnesses`.
