# F5701: without a stub, Unbound did not get an unsigned domain's delegation

**Found by** a model testing the fix of [F5424](F5424-a-false-chain-denies-a-deep-domain.md), before its release.

**How it showed.** Unbound has a light resolver for the root, or one under `--on-stale dnssec`, and the zone uses NSEC3. The first unsigned domains after Unbound's start got SERVFAIL while `halden-light` was down.

**Cause.** The guard takes the NSEC3 records out of a referral. Unbound then repeats its question at each of the parent's addresses, and takes the referral only after that. The guard took a repeat for a sign that the parent serves the child, and answered in the child's place.

**Fix.** Such a referral is given twice at each address before a question counts as a repeat.

**Cost.** If a parent does serve such a child, and the guard has forgotten that, the resolver may need one more try.

**Test.** `TestAReferralWithoutAProofIsGivenTwiceAtEachAddress`.
