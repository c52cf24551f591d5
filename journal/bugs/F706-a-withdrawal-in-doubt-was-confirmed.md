# F706: a leader in doubt confirmed a withdrawal, and then took over the handover

**How it showed.** A tester of the core had a handover pending in an outage, and brought two replicas back with disks from just before it. The third confirmed `DELETE /handover`, and 1.5 s later that roster was in office (B29, D80, D82).

**Cause.** A leader in doubt took orders as soon as it had read the escrow. Its inquiry was still waiting for the last witnesses, so it did not know yet that the handover had been stamped.

**Fix.** It takes no order, and calls none safe, until its doubt has ended (`mayLackOrders` in `authority/escrow.go`). That was the rule for changes already.

**Cost.** After a restart of all replicas, an order waits up to 1.5 s more if a witness is silent, and a minute in a rebuild.

**Tests.** `TestOldDisksTakeNoWithdrawalOfAStampedHandover` failed before and passes now, and so does the tester's case.
