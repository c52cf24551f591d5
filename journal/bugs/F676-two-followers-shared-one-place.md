# F676: two `halden follow` on one `--state` made each other skip statements

**How it showed.** A tester of the zones ran two, and one printed 4, 5, 6, 12, 13, 14.

**Cause.** The folder has one place, and it had no lock.

**Fix** ([`follow.go`](../../cmd/halden/follow.go)). A follower holds a lock on the place for as long as it runs. A second waits for 3 s, and then fails and says why. The help says that a folder holds one place: followers that take turns count as one.

**Cost.** Each follower needs a folder of its own. Other commands may still share it. Every system for which `halden` builds has the lock.

**Tests.** `TestASecondFollowerOfOneStateIsRefused` failed before and passes now. `TestFollowersThatTakeTurnsSkipNothing` kills one after another, and found no gap.
