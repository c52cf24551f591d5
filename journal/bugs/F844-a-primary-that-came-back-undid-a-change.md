# F844: in a log without a tag, a primary that went back and returned undid a confirmed change

**How it showed.** A reader of [F840](F840-the-tag-was-not-renewed-under-a-refused-version.md)'s fix suspected it, and a test showed it. Version 8 was published and then changed by hand, and the log had no tag. A replica started while the primary had gone back to 6, and refused that. When the primary returned to 8, the replica published it again.

**Cause.** The replica took the serial that it had seen for the highest that had been published, though the log had not shown that.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). If a version is not shown to be new, and gets no tag, then each version up to the serial that is published at that time is judged as by a replica that has just started.

**Cost.** Where [F44](F44-the-primarys-serials.md) refuses a version for want of a tag, it now refuses the following ones too, until the primary's serial is above the one that was then published. The replica cannot tell them from an old one that returns. Each costs one reading of the log.

**Tests.** Both cases of `TestAPrimaryThatGoesBackAndForthUndoesNothingInALogWithoutATag` failed before and pass now. `TestAPrunedLogIsReadOnceAndHoldsUpNoLaterVersion` demanded the unsafe answer.
It is now `TestAPrunedLogIsReadOnceAndHoldsUpNoVersionAboveItsSerial`, and asks for the refusal, and that a version above that serial is raised.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F844`.
