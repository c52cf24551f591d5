# F1405: a leader with half of its set published, and never served again

**How it showed.** In `TestStormsBeyondThePromise`, before one consensus was released. The other process of a set of two died or restarted. The log went on, and no replica answered clients.

**Cause.** A leader without most of its set renewed only once the log stood still. Since half of the set suffice for a copy, it never did.

**Fix.** A leader that hears half of its set, and knows of no rival, renews too.

**Tests.** `TestALeaderServesAgainOnceTheOtherOfItsSetHasGone` failed before and passes now.
