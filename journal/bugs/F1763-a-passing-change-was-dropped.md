# F1763: a change that had passed an inherited batch was dropped by two fail-overs

**How it showed.** In the check of the promises, in `five-replicas-storm-in-one-boot` on a starved machine: 351 changes with a 202 were never published, after six changes of leader in 9 s. None was confirmed. A test then showed a cause that fits. No release had it.

**Cause.** The list that [F1780](F1780-an-old-change-undid-one-that-had-passed.md) added lacked what a leader took after its last plan. Its successor repeated that list and died, and the next dropped the change.

**Fix.** No change passes what a leader has inherited, so there is no list, and [F1701](F1701-an-inherited-batch-holds-up-every-change.md) is open again. A plan after each passing change mended the test, but would still have lost a change whose plan was lost.
