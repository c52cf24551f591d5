# F1620: a slow leader resigned one round trip before it would have published

**How it showed.** `TestBugBusyReplicasAreNeverLate` failed after a change that only drew more random numbers. Of 500 seeds, 4 had a gap of over 4 s, at most 4.6. So it had passed its 200 by luck.

**Cause.** The leader turned slow, and resigned 2 s later, with the round of its statement nearly done. By then the heir was as slow, and had to take over and stamp that statement again.

**Fix.** If its round trip is under 1.1 s, a leader that is only slow first publishes the statement that it has stamped ([`fitness.go`](../../internal/protocol/authority/fitness.go)).

**Tests.** That test. In the first 10 s of 1,000 seeds, where all four gaps were, the longest is now 3.5 s.

**Not explained.** On one tree between these changes, `rough/lossy-leader` with 120 witnesses had a tick of 6.5 s, as the leader began to lose 80% of its packets. In 30 seeds each, the worst was 2.6 s before them and 2.0 s after.
