# F830: a handover counted witnesses that would not sign, and stopped the log

**How it showed.** A tester of the rosters found two gaps in F704 and F742. A listed witness with new keys lost its data folder, sat out, and still counted as ready: the log stopped for good. One that had lost its keys counted for 50 s after it died (B13, B23).
By reading, so did any witness with a wrong clock, and for a new leader any that had died under the last.

**Cause.** `Ready` took every listed witness that was not able for one that only lacked its old keys. And only a newcomer's hello had to be recent.

**Fix** ([`ready.go`](../../internal/protocol/directory/ready.go)). One rule for all: within the last 6 s the witness has signed, or has said a hello in which nothing speaks against it, with a clock within 4 s of the leader's.
Only one that says that the roster lists none of its keys need not be able.

**Cost.** Every hello has two more fields, of 7 bytes in all. A witness of an earlier release sends neither: if it has lost its keys it is not counted, and its clock is taken on trust. A witness that has lost its keys says hello every 2.5 s.

**Tests.** `TestAWitnessWithNewKeysIsReadyOnlyIfItIsAbleOrLacksTheOldOnes`, `TestAWitnessThatHasLostItsKeysIsReadyWhileItRunsAndNotLongAfter`, `TestANewLeaderCountsNoWitnessThatDiedUnderTheLast` and `TestNoWitnessWithAWrongClockIsReady` fail under the old rule.
