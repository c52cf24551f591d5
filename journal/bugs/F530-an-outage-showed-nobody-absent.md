# F530: in an outage the leader showed every witness as present

**How it showed.** CI's tests, after the fix of [F18](F18-an-honest-authority-stamped-two-statements.md). With so many witnesses stopped that nothing was published, the leader's status
went on showing them as they were in the last round, and its margin as it was then.

**Cause.** Only a round told the leader who is there. A statement is now lodged before it is stamped, so in an outage no round begins.

**Fix.** Once the next statement has waited 2 s for its keepers, the status goes by that lodging (`rollCall` in `authority/lodge.go`). A witness that has been asked twice and has
not answered is absent. That is only shown, and decides nothing.

**Cost.** None in time. In a roster of over 400 the absent appear a panel at a time.

**Tests.** `TestTheLeaderShowsWhoIsAbsentWhileNothingCanBeStamped` fails without the fix.
