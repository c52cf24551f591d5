# F3009 and F3010: the gate passed zones that BIND fails

**Found by** a model that ran a real BIND behind a resolver.

**How it showed.** A version had a new key with the signing key's tag, or signatures that began in half an hour. It was published, and BIND said SERVFAIL for every name.

**Cause.** The gate's limits were Unbound's.

**Fix.** It is [as strict as the strictest of four validators](../as-strict-as-four-validators.md).

**Cost.** A version from a signer whose clock is ahead, and which does not backdate its signatures, is refused until they begin.

**Tests.** `TestTheGateRefusesWhatAStockValidatorWould` and `TestTheStockValidatorsTakeAllThatTheGatePasses`.
