# F2027: a plan was saved without its orders, and dropped with the waiting changes

**Found by** a model reviewing the design.

**How it showed.** The disks took no new file. A token was added, a change got 202, and all replicas restarted. The change was gone, though every journal had it.

**Cause.** A plan names its orders by digest, and they had a file of their own. Without that file the plan was dropped at the start, and nothing was inherited.

**Fix.** Until their file is saved, the orders go into the journal before the plan, as a statement's small changes do. The last release ignores that record.

To fall back to the last whole plan is not enough: the log has gone on since, so nothing would be inherited from it.

**Cost.** A replica whose file is late or refused writes the orders twice.

**Tests.** `TestAnOrderThatHasNoFileCostsNoWaitingChange`.
