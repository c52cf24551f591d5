# F3021 to F3023: operators were not told, a newcomer was misled, and approvals were lost

**Found by** models running a pilot network.

| how it showed | cause | fix |
| --- | --- | --- |
| F3021. With a roster proposed, a witness said "All is well", and had no metric or line in its log | Only the doctor asked for the proposal | The witness reads it from the label of the orders, and says what would change |
| F3022. A newcomer that waited to be proposed was told to check UDP | Nodes answer nobody whom no roster lists, which looks like being cut off | The status and the doctor say what it waits for. The doctor still names UDP once the witness is proposed |
| F3023. An amended proposal erased 27 of 28 approvals without a warning, and proposing the first again did not bring them back | The orders had only the proposal's approvals | They keep the sums of 16 more rosters until the handover, and `propose` says which no longer count |

**Cost.** Up to 5 KB more in the orders. Before the leader speaks version 8 approvals are lost as they were, since a replica of version 7 could not read such orders.

**Tests.** `TestOperatorsAreToldAndTheirApprovalsKept`, `TestEveryWitnessCanShowItsOperatorTheProposedRoster`, `TestAWaitingNewcomerIsNotToldToCheckUDP` and `TestApprovalsAreKeptByTheRostersID`. [The journal](../a-roster-that-runs-itself.md) has the options.
