# F862: a tag that had been made void counted again, and held up the primary's new serials

**How it showed.** A reader of [F44](F44-the-primarys-serials.md)'s fix suspected it, and a test showed it. After version 8 the serial was put back to 6, and two changes by hand took it to 8 before any replica saw the primary's 6. Version 7 was then refused.

**Cause.** A tag was void only while the published serial was below it. So the primary's 6 got no tag of its own.

**Fix** (`sighting.go`). A tag stays void, and says so when it is renewed, until a version is published or is found to be. That one takes its place, however low its serial.

**Cost.** None. Until then, a version that is above neither the old tag nor the published serial is still refused: the primary may only have gone back.

**Tests.** `TestAVoidTagGivesWayThoughThePublishedSerialHasPassedIt` failed before and passes now.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). Lower serials now count only after `halden serial`. `TestStoriesThatFailed` plays this story as `F862`.
