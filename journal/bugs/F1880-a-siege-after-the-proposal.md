# F1880: a siege that began after the proposal refused all approvals, and named no way out

**How it showed.** In the run `siege-and-a-sum`. A new key was proposed, three witnesses approved it, and then a thief began to outbid every claim. Each further approval was told that the replica was catching up, and the log stood still.

**Cause.** Replicas without a leader take approvals only for [a petition](F1420-a-thief-who-outbids-leaves-no-leader.md), and only a proposal or a withdrawal begins one.

**Fix.** An approval begins a petition too, if most replicas are in touch, all their claims are outbid, and their plan proposes a new key. With enough approvals they shut the thief out, and their claim then finds whether the roster is still proposed.

That roster may have been withdrawn, so such a petition is nobody's word that there is a thief. It overrules no orders and no list of replicas.
If the claim finds later orders that lack the next key's seal, it waits, and the status asks for `halden roster propose`: only the operator can tell a thief's orders from confirmed ones ([F2261](F2261-a-thiefs-orders-across-a-restart.md)).

**Cost.** In such a siege `halden roster proposal --stopped` shows the roster of the replicas' disks, which may have been withdrawn since.

**Tests.** `TestARosterFromBeforeASiegeGetsItsApprovalsAndTakesOffice` and `TestApprovalsAloneCallNoOrdersAThiefs`.
