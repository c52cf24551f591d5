# F275: named tokens and a proposed roster are lost with the disks of all the replicas

**How it showed.** `rebuild@10` at 19320a5: a token that had been confirmed was unknown after all three disks were wiped (B29). The guide says so, but the rule for faults allows no such loss.

**Cause.** Orders are only in the replicated log. Witnesses hold statements, and those name no token. No fix was tried.

**Tests.** `TestBugATokenOutlastsTheDisksOfAllTheReplicas` is marked.

**Still open.** If all the replicas lose their disks, named tokens, a proposed roster and its approvals are gone after the rebuild. Keep your own list, and add them again.
