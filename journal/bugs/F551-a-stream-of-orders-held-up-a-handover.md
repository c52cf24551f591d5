# F551: a stream of orders held up a handover for as long as it lasted

**How it showed.** In the check of the promises, `failover` with 2,000 processes ended without its handover ([F550](F550-less-room-on-a-crowded-machine.md)). In a repeat, the roster was being sent to the witnesses, and so had its approvals, at least 40 s before the end.

**Cause.** Since [F6](F6-an-old-disk-undoes-an-order.md), a handover waited until the next roster's witnesses held the newest revision of the orders. With 2,000 an escrow takes seconds, and the recorder
adds or revokes a token about as often. So at every tick there was a newer one.

**Fix.** It is enough that they hold every order that is confirmed, in an escrow that names their roster and is sealed for its key (`Writer.Inherited`).
The others can follow: once the handover is issued, none is confirmed until both rosters hold it.

**Cost.** None.

**Tests.** `TestAStreamOfOrdersDoesNotHoldUpAHandover` fails without the fix, and `TestAHandoverWaitsForAConfirmedOrderThatTheNextWitnessesLack` fails if the confirmed orders are not waited for.
The same run then had its handover at 126 s, and again at 129 s. A trace of the first showed that the old rule would have allowed it at no tick.

**Attack.** A tester put the next roster 50 to 140 ms farther away, and the handover waited again, since the present roster confirmed each order first. Once it waited for nothing else, orders then waited for both rosters, for up to 4 s in every 15.
`TestAStreamOfOrdersDoesNotHoldUpAHandoverToFartherWitnesses` failed before that.
A second tester lost no order in 12 rebuilds just after such a handover, and held a revocation up for 4.2 s at most. But the 4 s are over before the next tick if the interval is longer, and are too few at 45% loss.

**The rest of the fix.** Once a handover waits for the escrow alone, orders wait for both rosters until it is issued, whatever the interval (`authority/holdback.go`). If the next roster falls behind by more than
a patience, they go on without it until it has caught up to that point. The patience then doubles, from 4 s. So any next roster that works gets its handover, and one that has stopped holds orders up once.
At 45% loss that still took up to 34 s, since each lost packet stopped a witness's fetch for 2.3 s. It now asks again after half a second, and a replica queues no chunk twice for a witness. Ten seeds then took 6 s at most.

That costs a confirmation up to twice the patience, which grows only with a next roster that is that slow. The order is in effect meanwhile. On paths of over half a second, a witness may get one part of an escrow twice.
`TestAStreamOfOrdersDoesNotHoldUpAHandoverToLossyWitnesses`, `TestAStreamOfOrdersHoldsUpNoHandoverAtAnyIntervalOrDistance` and `TestANextRosterThatKeepsNoEscrowHoldsUpOrdersOnlyOnce` failed before.
