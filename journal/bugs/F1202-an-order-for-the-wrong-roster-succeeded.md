# F1202: `roster abandon-history` succeeded for the roster in office, and did nothing

**How it showed.** `halden roster proposal` prints two ids. With the first, the order was confirmed, and the handover went on waiting.

**Cause.** The id of the roster in office was taken for a repeat of the order after its handover.

**Fix.** It is that only while no other roster is proposed. Otherwise the order is refused.

**Test.** `TestAnOrderToAbandonTheHistoryHoldsForOneProposal` fails without the fix.
