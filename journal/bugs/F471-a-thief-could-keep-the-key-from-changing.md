# F471: with one message, a thief could keep the authority's key from ever changing

**How it showed.** In a test, a thief of the key claimed the highest ballot that there is. No escrow could be made any more, and the handover waited for one.

**Cause.** Whoever has the key can spoil the escrow, also by pages that do not open, and leaves no evidence.

**Fix.** A handover that changes the key waits for the escrow only until the next roster has been ready for a minute. The old key then counts for nothing, and the leader escrows its log anew.
Since [F730](F730-a-change-of-the-key-left-orders-behind.md), that takes a sign of the thief too.

**Cost.** After such a handover the orders are on the replicas' disks alone for a few seconds. Until it, a leader in doubt cannot go on: a thief of the key can stop the log, as the threat model says.

**Tests.** `TestAThiefWhoSpoilsTheEscrowCannotKeepTheKeyFromChanging`.
