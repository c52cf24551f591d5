# F821: a thief who overtook the leader's claim held up a change of the key without a limit

**How it showed.** A tester of [F730](F730-a-change-of-the-key-left-orders-behind.md)'s fix had a thief of the key outbid the leader, and send a label of the leader's next ballot, with pages that nobody has.
Where that came first to four witnesses of ten, the claim never ended, and after 180 s the key had not changed (D108). Before F730 it changed after a minute.

**Cause.** A witness showed the label that kept it from a question, unless that question was a claim. So the leader saw no sign of the thief.

**Fix.** The exception is gone: a witness that will not turn to a signed question always shows the signed label that is in the way. That is no answer to a claim, for it says nothing of the escrow that the witness holds.

**Cost.** One more datagram for a claim that comes late. If a threshold cannot be had without witnesses of earlier builds, restart the leader, as F730 says.

**Tests.** `TestAThiefWhoOvertakesAClaimCannotKeepTheKeyFromChanging` shows it. A claim is now a message of its own, which no label is in the way of, so the keeper's half of the test cannot be written any more.
