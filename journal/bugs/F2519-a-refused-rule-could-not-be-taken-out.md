# F2519: a rule that a reader had refused could not be taken out again

**Found by** a model testing the fix of F2116, which caused it.

**How it showed.** `signers 99` was added to a policy, and refused. Without that line again, the file was refused as one that had lost its last lines.

**Cause.** The reader kept the text before it knew whether the policy fitted a roster.

**Fix.** It keeps only a policy that fits. That costs nothing.

**Test.** `TestARuleThatWasRefusedCanBeTakenOutAgain`, which failed before.
