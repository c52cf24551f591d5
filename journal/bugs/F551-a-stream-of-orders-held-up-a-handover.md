# F551: a stream of orders held up a handover for as long as it lasted

**How it showed.** In the check of the promises, `failover` with 2,000 processes ended without its handover ([F550](F550-less-room-on-a-crowded-machine.md)). In a repeat, the roster was being sent to the witnesses, and so had its approvals, at least 40 s before the end.

**Cause.** Since [F6](F6-an-old-disk-undoes-an-order.md), a handover waited until the next roster's witnesses held the newest revision of the orders. With 2,000 an escrow takes seconds, and the recorder
adds or revokes a token about as often. So at every tick there was a newer one.

**Fix.** It is enough that they hold every order that is confirmed, in an escrow that names their roster and is sealed for its key (`Writer.Inherited`).
The others can follow: once the handover is issued, none is confirmed until both rosters hold it.

**Cost.** None.

**Tests.** `TestAStreamOfOrdersDoesNotHoldUpAHandover` fails without the fix, and `TestAHandoverWaitsForAConfirmedOrderThatTheNextWitnessesLack` fails if the confirmed orders are not waited for.
The same run then had its handover at 126 s, and again at 129 s. A trace of the first showed that the old rule would have allowed it at no tick.

**Attack.** A tester put the next roster 50 to 140 ms farther away, and the handover waited again, since the present roster confirmed each order first. Once it waits for nothing else, orders now wait for both rosters, for up to 4 s in every 15.
`TestAStreamOfOrdersDoesNotHoldUpAHandoverToFartherWitnesses` failed before that.
A second tester lost no order in 12 rebuilds just after such a handover, and held a revocation up for 4.2 s at most. But the 4 s are over before the next tick if the interval is longer, and are too few at 45% loss.
`TestBugAStreamOfOrdersHoldsUpAHandoverToLossyWitnesses` is expected to fail.

**Still open.** Orders that come without a pause can still hold up a handover, if the interval is over 4 s and the new witnesses are farther away, or if they lose a third of their packets. Give no order for a few ticks.
