# F5386: an optional record came with a false signature, unreported

**Found by** a model testing the fixes for owners.

**How it shows.** The owner lists a DS record as optional, and the registry adds it with a false signature. Validators fail, and a light monitor exits with 0.

**Cause.** Only a signature that had been there could be lost, and the change itself was expected.

**Fix.** In a signed zone, a new RRset that validators want signed and would refuse is reported, even if it is expected. It costs one check of a signature.

**Tests.** `TestAnOptionalRecordMustComeWithAValidSignature`.
