# F561: a new serial of the primary's was never published, and a change by hand stayed for good

**How it showed.** A tester of the clients undid a change by hand by raising Knot's serial, made another within 30 s, and raised the serial again. The second change stayed, and every replica logged `raise the serial`.

**Cause.** Whether a version had been published was judged by its records. The version before had the same, and had gone out under this one's serial.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). A tagged change counts only for the version that its tag names. An untagged one counts only if it wrote out a serial, as a whole zone does, and left that version.
Edits that merely happen to leave the same records count only in a log that has no tag yet. That is safe because of [F560](F560-an-old-version-undid-a-confirmed-change.md)'s rule.

**Cost.** None beyond that rule's.

**Tests.** `TestAVersionWithTheRecordsOfTheOneBeforeUndoesAChangeByHand` and `TestEachVersionIsPublishedOnce` failed before and pass now.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F561`.
