# F5015: standing consent lowered the threshold

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** Operators who had reviewed 7 of 10 raised the threshold to 9 by hand. Their witnesses then approved 7 of 10 again by themselves.

**Cause.** Consent compared a proposal only with the reviewed roster. So a dropped witness, or a stolen key that had been replaced, could also return without counting as a stranger.

**Fix.** A proposal must keep the share of both the reviewed roster and the one in office. A line is a stranger unless both rosters have it, or the key that each has for its name has endorsed it.

**Cost.** A threshold that has risen comes down only by hand, and a witness that leaves and returns uses up one place for strangers.

**Test.** `TestConsentDoesNotUndoWhatWasApprovedByHand`.
