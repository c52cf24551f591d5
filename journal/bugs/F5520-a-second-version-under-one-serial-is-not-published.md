# F5520: a signer's second version under one serial is never published

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** The signer is restarted with an edited file, and uses a serial again. The log differs from the signer until the next serial.

**Cause.** Replicas take only a version whose serial is above the highest that was taken.

**Still open.** No other way has been tried.

**Test.** `TestBugASecondVersionUnderOneSerialIsNeverPublished`.
