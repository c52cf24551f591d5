# F1420: a thief who never stops outbidding keeps the key from being changed

**How it showed.** In a test written for one consensus. A thief of the authority's key claims a higher ballot every 20 ms. The replicas are restarted one by one with the next key, as the guide says. None leads again, so no roster can be proposed or approved.

**Cause.** A leader needs the promise of a threshold of witnesses, and until a next key is approved a witness cannot tell the thief's claims from the owner's. Under Raft the replicas chose a leader among themselves, and it took orders while the escrow was spoilt.
So this is a loss against a1858023, which by its code and its tests changed the key after such a restart. This very test was not run on it.

**What is done.** A leader that lives on takes the proposal and the approvals as "in effect", and then shuts the thief out with [a guard](../one-consensus.md#keys-and-thieves). So the key does change if the replicas had the next key before the thief began,
or if the thief leaves a round trip between two claims.

**Still open.** Any replica must take and serve such a proposal and its approvals without a leader, since they prove themselves. It must do so without serving one whose withdrawal has been confirmed elsewhere, which is why it is not built yet.
The thief gains nothing that it lacked: two stamps at one number end the log for good.

**Tests.** `TestAThiefWhoNeverStopsOutbiddingCannotKeepARosterFromBeingProposed` is expected to fail.
