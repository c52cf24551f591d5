# F2454: starved replicas passed the lead round

**Found by** the check of the promises: see [the changes that waited](../changes-that-waited-for-a-leader.md).

**How it showed.** With 35 nodes on one core, the lead changed 142 times, until minutes after the last fault.

**Cause.** Whoever leads has the most to do, stalls for over 400 ms, and is given up. No time-out learned anything from that.

**Fix.** [`patience.go`](../../internal/protocol/authority/election/patience.go). A change of leader has not helped if the old one follows the new one at once. From the third in a row, each doubles the times after which a leader is given up.
A leader that has died, or is paused or cut off for seconds, adds nothing. One that is only heard must not count either: a deaf leader then made the next fail-over late.

| replicas stall for up to 1.2 s | changes of leader before | after |
| --- | --: | --: |
| while they lead: two simulated minutes, four seeds | 53 to 97 | 6 to 9 |
| all the time: likewise | 20 to 30 | 7 to 13 |
| while they lead: real processes and SIGSTOP, one minute | 27 | 5 |

**Cost.** If a leader dies during such unrest, the fail-over takes up to 2.8 s longer. One whose link turns slow or lossy stays up to 11 s longer. Unrest ends after 10 s without a slow statement.

**Attack.** At first the 11 s counted for every reason to resign, and unrest lasted two minutes. A tester cut a leader off from the witnesses 20 s after the last pause, and the log stood for 14 s.

**Tests.** `TestStarvedReplicasSettleOnALeader` and `TestUnrestDoesNotPutOffAChangeThatIsNeeded`.
