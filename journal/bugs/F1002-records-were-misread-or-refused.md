# F1002: some records were misread, and valid ones were refused

**How it showed.** `mandatory=key1` became key 65535, and an altitude of -100005 m wrapped around. DSYNC, WALLET, names for algorithms and types out of order were refused.

**Cause.** The DNS library read the text.

**Fix.** [A parser of our own](../reading-records-as-bind-does.md). Records with no data at all are [F1250](F1250-records-without-data.md).

**Tests.** `TestGeneratedRecordsAreReadAsBINDReadsThem`.
