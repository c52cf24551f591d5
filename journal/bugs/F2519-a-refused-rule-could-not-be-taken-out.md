# F2519: a rule that a reader had refused could not be taken out again

**Found by** a model testing the fix of F2116, which caused it.

**How it showed.** `signers 99` was added to a policy, and refused. Without that line again, the file was refused as one that had lost its last lines.

**Cause.** The reader kept the text before it knew whether the policy fitted a roster.

**Fix.** It kept only a policy that fitted. Now that [every file has an end mark](F2116-a-policy-cut-between-lines.md), it keeps none.

**Test.** `TestARuleThatWasRefusedCanBeTakenOutAgain`, which failed before.
