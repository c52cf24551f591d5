# F5021: a review did not end the suspension of consent

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** Operators approved a roster by hand, which was then withdrawn. A new review left their consent suspended, though the guide and the command said otherwise.

**Cause.** A review kept every approval of the next generation.

**Fix.** It keeps only an approval of the roster that is still proposed, and then says so.

**Test.** `TestWhatSuspendsConsent`.
