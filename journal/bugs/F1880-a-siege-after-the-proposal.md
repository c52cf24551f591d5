# F1880: a siege that began after the proposal refused all approvals, and named no way out

**How it showed.** In the run `siege-and-a-sum`. A new key was proposed, three witnesses approved it, and then a thief began to outbid every claim. Each further approval was told that the replica was catching up, and the log stood still.

**Cause.** Replicas without a leader take approvals only for [a petition](F1420-a-thief-who-outbids-leaves-no-leader.md), and only a proposal or a withdrawal begins one.

**Fix.** The rule stays, since a proposal on a replica's disk may have been withdrawn. The refusal and the guide now say to repeat `halden roster propose`. Earlier approvals still count.

**Cost.** The change of the key waits for that command. So `siege-and-a-sum`, which first tries without it, counts as broken.

**Test.** `TestARosterFromBeforeASiegeIsProposedAgainAndKeepsItsApprovals`.

**Still open.** In a siege, approvals are refused until the proposal is repeated. `TestBugASiegeRefusesApprovalsUntilTheProposalIsRepeated` is expected to fail.
