# F394: a draft needed a direct path from the leader, so a partial cut made ticks late or stopped the log

**How it showed.** A tester of [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix found it with real processes. With the leader cut off from 18 witnesses of 40, a tick took 3.9 s. With all replicas cut off from them, nothing was published for 70 s.
Before that fix the relays reached those witnesses, and no tick took over 0.5 s.

**Cause.** Every statement is now lodged, and the leader asked each keeper itself.

**Fix** (`couriers.go`). Once no new keeper has answered for 400 ms, keepers pass the draft on to those who are silent, and bring back answers that are signed with the transport key. The leader checks one signature for each answer that it has asked for.
A round skips its relays only if answers that came directly were slow, since after couriers it needs them.

**Cost.** Two messages, `PassOn` and `Kept`, and a witness takes `Lodge` from another witness. Under such a cut a tick takes about 650 ms in the simulator, where it took 300. In one of 16 seeds the first tick after the cut took 3.35 s, because its round waited for a second stamp: that is fixed as [F641](F641-a-round-that-is-cut-off-from-its-relays.md).

**Tests.** `TestTicksAreOnTimeWhileRelaysReachWhomNoReplicaDoes` fails without the change. `TestACourierCannotMakeUpAnAnswer` tries four forgeries. `TestNoStampLeavesBeforeEnoughKeepItsDraft` now withholds the answers that go by courier too.
A first version sent couriers after 500 ms whatever had come, and `TestOverloadPasses` failed.
