# F830: a handover counted witnesses that would not sign, and stopped the log

**How it showed.** A tester of the rosters found two gaps in F704 and F742. A listed witness with new keys lost its data folder, sat out, and still counted as ready: the log stopped for good. One that had lost its keys counted for 50 s after it died (B13, B23).
By reading, so did any witness with a wrong clock, and for a new leader any that had died under the last.

**Cause.** `Ready` took every listed witness that was not able for one that only lacked its old keys. And only a newcomer's hello had to be recent.

**Fix** ([`ready.go`](../../internal/protocol/directory/ready.go)). A witness must just have shown that it would sign. One that holds a key in office shows it by signing this leader's rounds, and must have been heard in the last 6 s.
One that holds none shows it by a hello in those 6 s that names a recent head. It also sends `Keyless`, whose clock must be within 4 s of the leader's.

**Cost.** One more message. A witness of an earlier release does not send it: if it has lost its keys it is not counted, and if it is new its clock is taken on trust. A witness that has lost its keys says hello every 2.5 s. A new leader hands over only after a round of its own.
A first fix put both facts into every hello. With those 7 bytes more, one tick of `TestBugDetoursMakeTicksLate` took 3,092 ms, where the slowest takes 2,948. So witnesses in office send what they did before.

**Tests.** `TestAWitnessWithNewKeysIsReadyOnlyIfItIsAbleOrLacksTheOldOnes`, `TestAWitnessThatHasLostItsKeysIsReadyWhileItRunsAndNotLongAfter`, `TestALeaderCountsOnlyTheMembersThatSign` and `TestANewcomerWithAWrongClockIsNotReady` fail under the old rule.
