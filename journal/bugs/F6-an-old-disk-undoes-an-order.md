# F6: one old disk undid a confirmed revocation

**How it showed.** A revocation was confirmed on two replicas of three. One came back with an old disk while the other was silent, and the token worked again.

**Cause.** Orders rested on the replicas' disks alone.

**Tried.** An order waited for one replica more than a majority, as it still does. That was undone in three ways: F197, F199, and a fourth replica that joined while one of three was away. No count of copies holds while an old disk can forget who counts.

**Fix.** An order is confirmed only once a threshold of witnesses have it on disk too (package `escrow`, `authority/escrow.go`).

- It is Paxos, with the leaders as proposers. A leader claims a ballot, and restores by ordinary entries whatever outranks its log. One in doubt does so before it takes any order or change, or adopts a statement.
- The revision cannot say which is newer, for a log that went another way may have counted further. So the leader writes its ballot in the log before it escrows, in the form of a token, which version 5 can read.
- Liars can replay a label, or keep its pages back. An answer counts only once nothing in it outranks what the leader has, so such a liar is merely silent.
- Pages are encrypted with a secret made from the authority's key, and a witness fetches only those that have changed. A proposed roster's file goes to a panel of 96.
- A handover waits until the next roster's witnesses hold the escrow, sealed for the next key too. Every witness is asked again each minute, in case it has lost its disk.

**Cost.** An order takes three more round trips and a sync at the witnesses, and about 1.5 s with 2,000 of them, who are asked at 1,500 a second. In the simulator the first of a term took 2.5 s, a proposed roster about 6 s, and an order on the worst paths up to 8.4 s, with no tick late. In an outage of the witnesses every order ends after 10 s, and with a replica of three away
after 4 s, as "in effect, but not yet safe". A leader in doubt needs a signature, a sync at the witnesses and a commit beside its inquiry, unless no order was ever given. A leader that is being removed stays until that is safe.
Approvals share a round, and each waits for it (F470). Each witness has one more file, as large as the orders. There can be 9,999 tokens of 8 MiB in all, where there could be 10,000. A new leader's ballot can overtake an order, which the client then sends again.
Whoever has the authority's key can escrow orders of their own. Witnesses and leaders of version 5 give no protection.

**Tests.** `TestBugAnOrderOutlastsAnOldDiskAndAVoterThatHasNotHeardOfANewcomer`, `TestBugARevocationOutlastsOneOldDisk`, all of `authority/escrow_test.go`, and the write storms, which now excuse no lost order; by hand, `revoked-token` and `withdrawn-roster`.
Two tests demanded that an order be confirmed with all witnesses silent, and now let the escrow through: `TestAConfirmationWaitsForTheWitnesses` and `TestAWipedReplicaLowersNoBarForAConfirmation`.

**Attack.** A second reader found F470 and F471, and tested earlier builds of version 6, as witnesses and as the leader. These held: power cuts throughout a restoration; a rebuild at twenty moments of a change of key; the retired key; two witnesses of seven dead, silent or replaying old labels
while all replicas restarted, which took no longer than with no order; the guide's rebuild with real processes, which now has tokens. `(ballot)` is in no listing, and its name cannot be added or revoked.
With an ssh-agent that takes 300 ms an order takes 1.1 s; at 450 ms the ticks use it up, and the first is "not yet safe". A rebuild from an old disk restores a list of dead replicas and goes on alone, as the guide now says.
A rolling upgrade from 8b69e1c with real processes held up no order, restart or handover, and a rebuild after it had every token.
The changed tests are right, for an order cannot be confirmed without witnesses any more, and they count copies as strictly as before. So is `TestBugAPowerCutDuringAReplacementDoesNotStopTheLog`, which cut earlier than before, and now also around the confirmation.

**With [one consensus](../one-consensus.md).** Only the witnesses make an order safe, and no count of replicas does. The tests hold that, with the same faults.
