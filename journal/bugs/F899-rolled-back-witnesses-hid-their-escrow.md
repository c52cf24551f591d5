# F899: a restore while the witnesses were rolled back undid orders for good

**How it showed.** A tester of the operator's tools revoked a token, rolled the witnesses back to version 5, restored the replicas from before the revocation, and upgraded the witnesses. The token published a change (B29).

**Cause.** A witness of version 5 counts as having answered a claim, with nothing. The leader marked its old log with a new ballot, which outranked the escrow that those witnesses still had on disk.

**Fix.** While 40% of the witnesses keep no escrow, a claim can miss a safe one. A leader whose claim finds nothing newer then sets no marker, and sends no escrow. It claims again once fewer are left (`Blind` in `claim.go`).
Liars are under 40%, so they cannot bring that about by themselves. With a lower threshold than 70%, it also takes that the rest are no threshold.

**Cost.** Until over 60% of the witnesses are upgraded, those that are may get no orders. An order was only as safe as the replicas' disks then anyway.
What is ordered between such a restore and the upgrade now competes with the escrow, as in [F708](F708-an-upgrade-undoes-orders-after-a-restore.md).

**Tests.** `TestAnUpgradeOfTheWitnessesBringsBackTheOrdersThatARestoreHasUndone` failed before and passes now. So does the tester's case.

**Attack.** A tester found three faults. With a threshold of 3 of 5, one witness of version 5 muted the leader (`TestOrdersAreEscrowedWhileAThresholdOfWitnessesAreUpgraded`). A log without orders never looked for the escrow.
And after a rebuild on new machines, the escrow that was found later threw those out. So such a log gets a marker that outranks nothing, and says when it was rebuilt (`settleMuted`; `TestAnUpgradeOfTheWitnessesKeepsTheReplicasOfARebuildAndBringsBackTheTokens`).
The stand-in for a rebuild by version 5 takes that marker out again.
Another tester found that with such a threshold, the witness of version 5 could then complete a claim that missed the escrow. A leader in doubt now waits for more answers than could all lack it, and the log with it (`TestARestoreWaitsForEnoughWitnessesThatKeepEscrows`). In that tester's case the log so stands still until one of the absent witnesses is back.

**Today.** A witness of an earlier version no longer counts as having answered a claim, so the marker and its tests are gone. `TestTheFirstClaimWaitsForWitnessesThatCanAnswerIt` holds that, and `TestOnlyAnImportedFolderCanOverruleTheEscrow` that a restore undoes no revocation.
