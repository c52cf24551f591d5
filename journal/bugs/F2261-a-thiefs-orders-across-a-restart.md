# F2261: after a restart, a thief's orders withdraw the change of the key

**Found by** the author of [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md)'s fix, of which it is the cost. That page has what was weighed.

**Cause.** Replicas that have restarted cannot tell a thief's orders from confirmed ones that their disks lack, so they take them over.

**Fix.** The proposal of a key has a *pledge*: a secret from that key, which replicas keep and witnesses never get. A withdrawal shows it, even if the key is lost.
If every replica has answered the claim and has the next key, orders that lack the pledge and that key's seal are taken over, but the proposal stays with its approvals.

**Cost.** A replica that has lost both its disk and the next key cannot show the pledge. Its withdrawal is undone if all replicas are then restored from backups, with that key. The model has this as `withdrawal-without-disk-or-key`.
To pass over the whole of such orders would stop the thief, but would lose that replica's revocations too.

**Tests.** `TestAChangeOfTheKeyOutlastsAThiefsOrdersAndRestarts`. The two tests that end in `TakesNoOrdersOfAThief` again demand the proposal after a restart. `TestBugAThiefRevokesTokensAcrossARestart` is expected to fail.

**Still open.** If a replica restarts while the key is being changed, a thief of the old key can give other orders, as before the proposal. While a replica is away, the thief can withdraw the roster too.
