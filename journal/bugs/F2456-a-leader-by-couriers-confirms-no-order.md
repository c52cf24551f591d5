# F2456: a leader that needs couriers keeps out one that could confirm orders

**Found by** a model testing the fixes to changes of leader.

**How it showed.** Two replicas reached four of seven witnesses, and were cut off from a third that reached all. Small changes went on, but no replica confirmed a batch or a token in 40 s. Release 2b0540e1 did the same in one run of two.

**Cause.** A minority claims the lead only if the log stands still, and a leader gives way only to a replica that it is in touch with.

**Fix.** [`couriers.go`](../../internal/protocol/authority/couriers.go). A replica that reaches under a threshold directly, while another is out of touch, counts as a minority: it yields to a higher ballot, and claims only while the log stands still.
If it leads, and an order or a batch has waited for 10 s, it drafts nothing for 4 s. A better replica then claims.

**Weighed.** Witnesses could tell the third replica that their drafts come by courier. But liars could then have it depose a sound leader again and again.

**Tried.** The pause alone. The two claimed the lead back within a second, from polls that were too young or too old, and won by couriers. So they now poll while their leader needs couriers.

**Cost.** If the replica that is out of touch is dead, such a leader pauses once a minute for as long as an order or a batch waits. Clients that reach only the two lose their small changes too, once the third leads.

**Test.** `TestALeaderByCouriersLetsInOneThatCanDoMore`.
