# F869: a replica that started just after a signed zone was put back published the old version

**How it showed.** [F44](F44-the-primarys-serials.md) had it as open, and a test showed it. A signed version 8 had stood for over an hour, and 7 was put back. A replica that started before the others had looked published 8 again.

**Cause.** A signed zone's tag was renewed only once its serial had been put back. Until then a replica that started found none, and so could not tell that the serial had been higher.

**Fix** (`tag.go`). Every zone's tag is renewed.

**Cost.** A signed zone too gets a change that alters nothing every 500 statements. Since [F864](F864-the-gate-refused-a-tag.md) the gate does not verify the zone for it.

**Tests.** `TestAReplicaThatStartsJustAfterASignedZoneWasPutBackUndoesNothing` failed before and passes now. `TestAnUnsignedVersionFollowsASignedOne` now expects those changes.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F869`.
