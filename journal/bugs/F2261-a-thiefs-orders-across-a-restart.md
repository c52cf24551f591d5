# F2261: after a restart, a thief's orders withdraw the change of the key

**Found by** the author of [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md)'s fix, of which it is the cost. That page has what was weighed.

**Cause.** Replicas that have restarted cannot tell a thief's orders from confirmed ones that their disks lack, so they take them over.

**Fixed in part.** A leader that has met the thief's orders before the restart notes that no replica wrote them. So the two tests that end in `TakesNoOrdersOfAThief` again demand the proposal afterwards.

**Tried, and taken out** (0ccc5c14 has it). Only replicas kept a secret from the next key, which a withdrawal showed. Without it, the proposal stayed. That passed this bug's test.
But a replica that has neither the plan nor the next key is exactly what the thief is. A tester had one confirm a withdrawal and lose its disk, and the withdrawn roster took office.
To refuse that replica's withdrawal would leave no way out once the key and the disks are lost.

**Tried again** ([the patch](../a-thief-by-the-replicas-disks.patch)). Orders without the next key's seal count as a thief's if every listed replica answers with a plan of the newest claim on its disk. That passes this bug's test, and the story above.
But it loses confirmed orders in three others. Two are of old disks, which a proof that a folder is the newest could mend. The third needs no old disk: the replicas are stopped, another is rebuilt from a backup that lacks the next key and confirms an order, and the first come back.
That replica has only the old key, and does what the thief does, so no rule can bind the one and not the other. The operator can tell them apart, and does so by proposing again.

**Tests.** `TestOrdersOfARebuildThatLackedTheNextKeyOutlastTheReturnOfTheOldReplicas` holds the last story. `TestAWithdrawalOutlastsTheDiskOfAReplicaThatLackedTheNextKey` holds the first. `TestBugAThiefsOrdersWithdrawAChangeOfTheKeyAcrossARestart` is expected to fail.

**Ended.** A theft is declared by the operator, and never inferred. See [the entry](../a-theft-is-declared.md). The paragraphs above describe the code and the tests before that.
