# F865: a version that had been sent by hand undid a zone with a lower serial

**How it showed.** A tester of [F860](F860-a-version-undid-a-zone-with-a-lower-serial.md)'s fix sent Knot's version 8 by hand, as 9 or with another change in its statement, and then put 7 back. Knot returned with 8, which was published again.

**Cause.** Above the published serial a listed zone counted only for a version with its very root. Reading the log made up for that only if the serial went below the tag's own.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). A zone that was sent by hand counts for every version that it may be, above the published serial or not. The refusal names the serial that ends the doubt, and `halden submit --zone`.

**Cost.** After a zone is taken back, a new version with its records and no higher serial is refused too, while there is a change by hand to undo. If the zone shared its statement, so is every version up to its serial, until one is sent by hand: see [F866](F866-an-unknown-zone-held-up-new-serials.md).

**Tests.** `TestAVersionThatWasSentByHandUndoesNoZoneWithALowerSerial`, `TestSerialsDoNotBeginAnewByThemselves` and the random histories of `TestNoVersionUndoesAChangeByHandHoweverItWasSent` failed before and pass now.
Those histories also showed that a first try counted some old versions twice towards the 32 that a tag keeps: `TestAnOldVersionIsCountedOnce`. `TestNewSerialsMayHaveTheRecordsOfAnOldVersion` limits the cost.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F865`.
