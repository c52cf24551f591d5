# F160: each of a witness's 64 candidates could hold a batch

**How it showed.** It was suspected. A dishonest authority stamped a chain of 16 statements with a large batch each, and certified none. The witness held all 16, and would have held 64 of 256 MiB.

**Cause.** The pool counted candidates, and not their payloads.

**Fix.** Besides those that the witness has signed, a candidate takes a payload of over 2 MiB only while fewer than 8 others have one. An honest authority has no more pending. The rest wait until earlier ones are published.

**Cost.** None with an honest authority. A dishonest one can still have a witness hold a window of the largest payloads, as it can fill its memory by publishing them.

**Tests.** `TestThePoolHoldsFewLargeBatches` finds 16 without the bound, and 8 with it.

**Attack.** What is left is bounded, and takes a dishonest authority, which can do the same by publishing. No promise covers that.
