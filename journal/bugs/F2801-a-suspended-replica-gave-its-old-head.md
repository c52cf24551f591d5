# F2801: a replica whose machine was suspended gave its old head as the newest

**Found by** a model checking a record of the core, by reading and then with processes. Release 2b0540e1 does the same.

**How it showed.** For up to 2 s after it woke, or until it heard another replica, `halden lookup` got a record from it that a confirmed change had replaced 15 s before.

**Cause.** The lease went by the steady clock alone, which stands still in a suspend.

**Fix.** `core.Vigil` notices that the date has moved further than the steady clock. That ends the lease, and no word from before it renews one.
To add the gap to the steady clock would be simpler, but a date that is set forward would then shorten every wait.
The first fix still trusted a keepalive that had waited in a queue, as a model attacking it showed: an echo includes the time for which the leader has held it. So the stamps between replicas do move on by the gap.

**Cost.** A date that is set forward by over 10 ms costs a replica's clients 503 for up to a keepalive.

**Tests.** `TestAReplicaThatWasSuspendedDoesNotGiveItsOldHead`, `TestAStandbyThatWasSuspendedTrustsNoQueuedKeepalive`, and `TestADateThatIsSetForwardEndsALeaseOnlyForAMoment` for the cost.
`TestBugAReplicaThatWasPausedWithItsDateGivesItsOldHead` is expected to fail.

**Ended.** A head waits for a word that was asked for after the request came. See [the entry](../a-head-rests-on-no-clock.md). The paragraphs above describe the code and the tests before that.
