# F1420: a thief who never stops outbidding keeps the key from being changed

**How it showed.** In a test written for one consensus. A thief of the authority's key claims a higher ballot every 20 ms. The replicas are restarted one by one with the next key, as the guide says. None leads again, so no roster can be proposed or approved.

**Cause.** A leader needs the promise of a threshold of witnesses, and until a next key is approved a witness cannot tell the thief's claims from the owner's. Under Raft the replicas chose a leader among themselves, and it took orders while the escrow was spoilt.
So this is a loss against a1858023, which by its code and its tests changed the key after such a restart. This very test was not run on it.

**Fix.** A leader that lives on takes the proposal and the approvals as "in effect", and then shuts the thief out with [a guard](../one-consensus.md#keys-and-thieves). Replicas that have seen eight ballots and no leader now do the same
with a petition, which most of them must have. It names the revision of the orders on which it was begun, and a leader takes its proposal only at that revision. So it undoes no withdrawal.

**Weighed.** A leader that the replicas choose without the witnesses, as under Raft. Its plans would give the old drafts a ballot that no threshold has promised.

**Cost.** A petition is in memory, so it goes if all the replicas restart at once. If they have no plan either, the first leader takes the orders that the witnesses have, and the roster must be proposed again.

**Tests.** `TestAThiefWhoNeverStopsOutbiddingCannotKeepARosterFromBeingProposed` failed before. `TestAPetitionUndoesNoWithdrawal` fails if the revision is ignored.
