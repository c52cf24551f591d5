# F2261: after a restart, a thief's orders withdraw the change of the key

**Found by** the author of [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md)'s fix, of which it is the cost. That page has what was weighed.

**Cause.** Replicas that have restarted cannot tell a thief's orders from confirmed ones that their disks lack, so they take them over.

**Tests.** `TestBugAThiefsOrdersWithdrawAChangeOfTheKeyAcrossARestart` is expected to fail.

**Still open.** If a replica restarts or is away while the authority's key is being changed, a thief of the old key can write orders, and withdraw the roster. Propose and approve it again, and check the tokens.
