# F5073: versions passed that fail stock validators

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** A version is published, the status is well, and a validator fails for the whole zone or for a name. The version has a mistyped key that signs nothing yet, an RSA key that BIND does not take, signatures whose dates are over 68 years apart, or a leftover signature in another zone's name.

**Cause.** The gate looked at a key only to verify a signature, at a signature only if it named one of the zone's keys, and at each date only against the present.

**Fix.** Each new key must have the form of its algorithm, a size and an exponent that BIND takes, and no reserved high flag. A zone may have 100 keys. Each new signature that a validator would read must name the apex, count its owner's labels, and have dates and an original TTL that serial arithmetic can hold. Signatures in algorithms that cannot be checked now count towards the two at which PowerDNS Recursor gives up.

**Wrong guesses.** The stricter count was first part of verifying a zone. Resolvers verify by the same code, and would have called a zone broken that was published long ago. So all these rules are the gate's alone, for what a version brings. The first rule had only the four flags that the tester had tried. The test against the four validators showed that Knot Resolver refuses all seven high ones, and takes the low ones.

**Cost.** A weak or oddly flagged key is refused when it is first published, before it would harm anyone.

**Left.** The designs are chosen one by one. No test changes the versions of stock signers at random and holds the verdicts against the validators.

**Tests.** `TestTheGateRefusesWhatAStockValidatorWould` and `TestTheStockValidatorsTakeAllThatTheGatePasses`, with 29 more designs.
