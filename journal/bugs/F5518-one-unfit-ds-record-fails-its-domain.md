# F5518: one unfit DS record fails its domain, even beside sound ones

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A registrant adds a DS record with a digest of the wrong length. Validators then fail for that domain.

**Cause.** No witness would sign that record, so it is [set aside](../setting-a-record-aside.md) under a private type. The signature no longer fits the DS records that are left.

**Open, and not shown in CI.** No other way has been tried. `TestARegistrantsUnfitRecordCostsOnlyItsName` treats this as intended.
