# F3322: an order waits for an erased certificate

**Found by** `by-hand moved-witnesses`, which failed whenever a tick fell between its copy of the replicas' disks and its orders. That had been put down to load. Release cb358474 has it too.

**How it shows.** The replicas come back on disks that are a few statements old. All witnesses have moved, and an export has no ledger, so no copy of the last certificates is left. The witnesses still have those drafts, and the log goes on from them.
But if an order was confirmed after the replicas' copy, no replica ever leads, even after a restart. `halden status` says only that there is no leader.

**Cause,** by reading. The orders name the head at which they were written, and both `source.Escrowed` and `Claim.Resolve` wait until the replica has that head. Only a leader could have those statements signed again.

**Tried.** A claim that cannot get that head could take the witnesses' drafts up to it, if the last of them has at least the orders' ballot. That is unsafe.
With the invariant `!later.chain.rivals(g.orders.head)`, the model fails in `everything-with-strangers`: a deposed leader A learns of a statement that B.1 has published, and writes orders that name it.
B's own draft at that number has a higher ballot than those orders, and is another statement. So a number and a ballot do not identify the head. A fix needs its root in the label, which is a new format.

**Tests.** `TestBugAnOrderAfterErasedCertificatesStopsTheLog`, with `TestTheLogOutlastsThreeErasedCertificates` as its control, and `by-hand erased-certificates`.

**Still open.** Keep a moved witness's old data folder until the log has gone on.
