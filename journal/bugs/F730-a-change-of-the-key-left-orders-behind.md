# F730: a change of the key could leave confirmed orders behind

**How it showed.** A reader of [F471](F471-a-thief-could-keep-the-key-from-changing.md)'s fix suspected it, and a test showed it. Escrows reached too few of the next roster, and nobody had stolen anything.
After a minute the key changed all the same. The replicas then lost their disks, and the rebuild brought back a token whose revocation had been confirmed.

**Cause.** F471 took any escrow that the next roster lacked for a minute for one that a thief had spoilt.

**Fix.** The handover waits without a limit, unless the leader has seen that somebody else uses the present key. Only then does the minute apply. It has seen that if

- a witness shows a higher ballot that the key has signed, and not sealed;
- a witness shows a signed label of the leader's own ballot that the leader has not made. A witness now answers with the label that keeps it from a question;
- an escrow outranks its log and has pages that do not open, or, while the log is not in doubt, orders that cannot be read; or
- it is outbid 16 times while the next roster is approved and ready. A ballot too high to be outbid does that at once.

Each takes the key, so no witness can bring it about. The last would also be the work of a second set of replicas that runs beside the first.

**Cost.** A change of the key waits as long as any other handover for next witnesses that cannot keep the escrow. Witnesses of earlier builds do not show a thief's label of the leader's own ballot:
if the handover waits for those, restart the leader. After a theft the orders are still on the replicas' disks alone for a few seconds, but a thief could have replaced them anyway.

**Tests.** `TestAChangeOfTheKeyWaitsForTheEscrowHoweverLongItTakes` fails without the fix. F471's test is unchanged. `TestAThiefWhoPosesAsTheLeaderCannotKeepTheKeyFromChanging` and
`TestAThiefWhoSealsItsLabelsCannotKeepTheKeyFromChanging` add four ways to spoil an escrow, and `TestOnlyAThiefCanMakeAnEscrowCountAsSpoilt` has what a liar can show.

**A full list of tokens** also ended the wait, with no thief, because the marker had no room. The marker no longer counts towards the 10,000, and that exception is gone.
