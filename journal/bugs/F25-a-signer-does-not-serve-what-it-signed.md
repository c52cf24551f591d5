# F25: a signer did not serve what it had signed

**How it showed.** A witness that had left the roster said 503 to everything, for good, after a restart. One that was cut off said 404 of a published statement that it had signed.

**Cause.** A witness answers only once it has caught up, and nobody talks to a retired one. And a signer that had asked others for 2 s took their silence for a no.

**Fix.** A witness that has run for 10 s without catching up serves what it holds by number, which never changes. It still says 503 to the head, to lookups and to later numbers, and is not ready.
A signer that cannot find the certificate of a number that it may have signed says 503.

**Cost.** In an outage, a signer says 503 and not 404 of a statement that really is unpublished.

**Tests.** `TestSignerAsksOthersFirst` demanded the 404, and now demands 503. `TestAStrandedSignerServesWhatItHoldsAndDeniesNothing` and `TestARetiredWitnessThatRestartsIsStranded` are new.
The first cases, `by-hand retired-signer` and `by-hand lone-signer`, hold now.

**Attack.** A second reader found that a stranded witness still said 503 to runs of entries, proofs of consistency, rosters and handovers that it holds, which a client needs to use the rest. It serves those too now, and the test asks for them.
