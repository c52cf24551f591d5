# F123: a restored machine started its witness before the restore could be declared

**How it showed.** By reading: the guide said to declare a restore before the witness starts, and `setup` has it start at boot.

**Cause.** The guide gave no way to do that. The witness cannot tell a restored disk, and to sit out at every boot would let a wide power cut stop the
log for good (F78).

**Fix.** The guide says to restore with the network detached, to declare at the console, and only then to attach it. A witness that reaches no peer
signs nothing.

**Cost.** It rests on the operator, as every declaration does. What an undeclared restore can do is F36.

**Tests.** `TestAWitnesssRecoveriesWorkAsWritten` boots an old folder with nobody in reach, sees that it may not sign, and declares. The product is
unchanged, so that part passed before too.

**Attack.** A second reader agrees that the witness cannot tell. What is left is F36.
