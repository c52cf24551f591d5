# F5004, F5005, F5009, F5010: orders were lost between releases

**Who found them.** Two models, one testing upgrades and one the writers' API.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| F5004 | After a roster with one approval was withdrawn, a rollback to 0.7.1 lost every token | The approvals were kept in a kind of entry that 0.7.1 lacks, and it took unreadable orders for a thief's | They are written as sums before the proposal's own, of which earlier releases keep the last. Orders that the key has sealed, and that this release cannot read, stop its claim |
| F5005 | A replica that had been down during the upgrade later undid confirmed orders | A replica that was not heard since the start did not hold the version back | It counts as it did before the start, by the file `spoken`. The first administrator's token needs every replica to have been heard |
| F5009 | Just after a restart, a withdrawal lost approvals, and `token add --admin` got a false 409 | Both went by the version in use, which each process begins anew | Neither does any more. Witnesses do not read the orders, so only the replicas' releases count |
| F5010 | A withdrawal at a leader that was cut off lost the approvals | The next leader struck the proposal, and shelved nothing | A strike shelves too |

**Cost.** A rollback to 0.8.0 or 0.7.1 forgets the approvals of withdrawn rosters, and nothing else. A thief of the key can stop the log with unreadable orders until the theft is declared, as with orders that do not open.
A replica with an empty disk uses the older version for as long as another is away.

**Open, and not shown in CI.** Releases 0.7.1 and 0.8.0 still void what they cannot read. For 0.7.1 that is an administrator's token, and a shelf that 0.8.0 wrote last.

**Rejected.** Keeping the shelf among the names of revoked tokens would outlast a rollback, but old releases would list it as tokens, and keep it past a handover.

**Tests.** `TestEarlierReleasesPassOverTheShelf`, `TestOrdersThatCannotBeReadStopAClaim`, `TestAReplicaThatMissedTheUpgradeHoldsTheVersionBack`, `TestAnAdministratorIsAddedJustAfterAStart`,
`TestAWithdrawnRosterKeepsItsApprovalsInAnyVersion` and `TestAWithdrawalAtALeaderThatIsCutOffKeepsTheApprovals`.
