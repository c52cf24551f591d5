# F5534: a rush of approvals choked the replicas

**Found by** [a run with 2,000 witnesses on separate machines](../the-target-on-separate-machines.md).

**How it showed.** When all operators approved within half a minute, a quarter of their commands timed out.

**Gone.** In [the two latest runs](../release-0-8-on-separate-machines.md#the-target) no approval failed, and the slowest took 9.2 s.

**Tests.** `TestApprovalsAreCheckedOnceAndInTheBackground` and `TestReplicasStoreApprovalsOnceForEachWrite` bound the work for each approval. No test plays the rush with real processes.
