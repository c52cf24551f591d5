# F2801: a replica whose machine was suspended gave its old head as the newest

**Found by** a model checking a record of the core, by reading and then with processes. Release 2b0540e1 does the same.

**How it showed.** For up to 2 s after it woke, or until it heard another replica, `halden lookup` got a record from it that a confirmed change had replaced 15 s before.

**Cause.** The lease went by the steady clock alone, which stands still in a suspend.

**Fix.** [`core.Vigil`](../../internal/protocol/core/vigil.go) notices that the date has moved further than the steady clock. That ends the lease, and no word from before it renews one.
To add the gap to the steady clock would be simpler, but a date that is set forward would then shorten every wait.
The first fix still trusted a keepalive that had waited in a queue, as a model attacking it showed: an echo includes the time for which the leader has held it. So the stamps between replicas do move on by the gap.

**Cost.** A date that is set forward by over 10 ms costs a replica's clients 503 for up to a keepalive.

**Tests.** `TestAReplicaThatWasSuspendedDoesNotGiveItsOldHead`, `TestAStandbyThatWasSuspendedTrustsNoQueuedKeepalive`, and `TestADateThatIsSetForwardEndsALeaseOnlyForAMoment` for the cost.
`TestBugAReplicaThatWasPausedWithItsDateGivesItsOldHead` is expected to fail.

**Still open.** A virtual machine that is paused with both of its clocks still gives its old head for up to 2 s. No clock of its own can show that. A cure would ask the leader for each head, at a round trip for every reader. That was not built.
