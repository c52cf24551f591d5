# F962: the ways out of a refused version failed

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix followed the message and the guide after a version was refused. `halden submit --zone` was refused too, for a change by hand had taken the serial. With `--serial keep`, the next version was refused if the primary moved on before a replica had looked.
And to make the same change at the primary did not help.

**Cause.** The message did not look at the published serial, and its test sent the zone without the command's check of that. A replica knew a zone for the primary's only while the primary offered it. The guide's last way holds only for a version that has no other change.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). If the serial has been taken, the message names the one to write in the file. For a signed zone it then says only to raise the serial. The serial to exceed now also covers that of a tag which was put back.
A replica remembers the version that it has held up, until the next is published, and takes a published zone with those records for the primary's. The guide no longer says to make the same change at the primary. In a whole log the refusal itself is gone: [F961](F961-the-log-was-not-searched-for-an-old-version.md).

**Cost.** None in time or format. If the primary moves on before a replica looks, and all that held up the version have restarted, the next is refused in the same way, with the same way out.

**Tests.** `checkDoubt` now does what the message says, with the check of the serial. With that, `TestAForgottenVersionUndoesNoChangeThatThePrimaryHasNotHad` failed before. So did `TestAVersionThatWasSentAsToldIsFollowedThoughThePrimaryHasMovedOn` and `TestTheSerialThatARefusalNamesIsHighEnough`.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). The way out is now `halden serial`. `TestStoriesThatFailed` plays this story as `F962`. `TestTheAdviceForARestoredPrimaryPublishesItsZone` does what the message says.
