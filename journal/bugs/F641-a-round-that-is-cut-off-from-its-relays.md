# F641: a round that was cut off from its relays waited for a second stamp

**How it showed.** In a test of [F394](F394-a-draft-needed-a-direct-path.md)'s fix. After a cut of the replicas from 9 witnesses of 20, the first tick took 3.6 s with one seed of 64.

**Cause.** Both relays of two groups were among the nine, so nobody asked those groups' members that were cut off. New relays serve only the next stamp, 2.7 s later.
Nor would a later report have helped, since an audit took none.

**Fix** ([`tree/couriers.go`](../../internal/protocol/tree/couriers.go)). Once a round is 600 ms old and no new piece has come for 400, a witness that has answered is sent
the proposal as a relay for the missing members of one group. Others are sent every 600 ms. The audit verifies each such report singly, if it shares no signer with what the leader has, and a wrong one convicts its sender.
With 400 seeds, the worst of the first six ticks after that cut took 1.8 s.

**Tried.** To send them only with the sweeps: a round of 240 witnesses then took 2.3 s.

**Cost.** No new message. In a stalled round, and so throughout an outage, the leader sends one more packet for each group every 600 ms, and the missing are asked that much more often.
Liars can put couriers off by trickling their pieces; the second stamp then comes as before.

**Tests.** `TestARoundThatIsCutOffFromItsRelaysNeedsNoSecondStamp` and `TestACourierThatLiesIsBlamedAndOthersAreSent` fail without the change.
