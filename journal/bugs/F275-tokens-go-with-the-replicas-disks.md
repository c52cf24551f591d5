# F275: named tokens and a proposed roster were lost with the disks of all the replicas

**How it showed.** `rebuild@10` at 19320a5: a token that had been confirmed was unknown after all three disks were wiped (B29). The guide said so, but the rule for faults allows no such loss.

**Cause.** Orders were only in the replicated log.

**Fix.** The witnesses keep them too, and a rebuild takes them back: see [F6](F6-an-old-disk-undoes-an-order.md). With no disk left, the replicas are those that the operator has named for the rebuild, since the old ones may be gone for good.

**Cost.** That of F6.

**Tests.** `TestBugATokenOutlastsTheDisksOfAllTheReplicas`, `TestAProposedRosterAndItsApprovalsOutlastTheDisksOfAllTheReplicas`, `TestOrdersOutlastARebuildJustAfterTheAuthoritysKeyHasChanged`, `TestLiarsNeitherUndoOrdersNorHoldUpARebuild`.

**Attack.** See [F6](F6-an-old-disk-undoes-an-order.md).
