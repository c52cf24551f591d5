# F2606: a repeat of a refused forced change got the stand-in's reason

**Found by** a model attacking the fix of [F2604](F2604-replicas-disagreed-on-a-forced-changes-attempt.md), which brought it in.

**How it showed.** Every repeat got 422 with "malformed changes", in place of the true reason.

**Cause.** A change went by its second form if the orders listed a refusal of that, and they now listed both.

**Fix.** It does so only if they do not list the first.

**Cost.** While an earlier release runs, a copy in the other form can still get the stand-in's reason.

**Test.** `TestARepeatOfARefusedForcedChangeGetsTheTrueReason`.
