# F960: a tag from before the primary's first version held up the primary

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix began with a zone whose serial was a date, and sent Knot's version 1 with `--serial keep`. A replica looked once before Knot was up. From then on every version after a change by hand was refused, until the serial was above the date.
And when the replicas first followed a primary at 7, in a log with an old put-back and changes by hand up to 11, its 8 and 9 were refused. That fix had brought both.

**Cause.** A replica that finds a put-back in a log without a tag writes one at once. That tag gave the published serial as that of the primary's last version, with an unknown root. So it invented an old version, and hid that the log had to be read to judge a lower one.

**Fix** (`tally.go`, `recall.go`). Such a tag says that it has no version, and a replica that reads it knows just what its writer knew. It counts as no version, and a reading for the last version passes over it.
What it keeps must then outlast that reading: a zone that was sent under its very serial is listed, and an unknown zone that was taken back stays.

**Cost.** One more field of the tag's first record, in which 0 means what every tag meant before. If a log without a version's tag is pruned and shows a put-back, a version up to the old serial is refused. It must be sent by hand, or have a higher serial. A tester found that this is so even if the published zone is the primary's own, where such a version went out before. That stays, since nothing tells it from an old one.
A replica that has been up for long takes the serial of such a tag for that of its own first look, so it may refuse a version that one which has just started would refuse: see F44.

**Tests.** `TestATagWithoutAVersionInventsNoOldOne`, `TestATagWithoutAVersionHoldsUpNoneBelowItsSerial`, `TestATagWithoutAVersionHidesNoOlderTag` and the random histories of `TestAPrimaryIsFollowedWhateverCameBeforeItsFirstVersion` failed before. Both cases pass with Knot now.
`TestATagWithoutAVersionKeepsWhatWasTakenBack` fails without either half of the fix's last sentence.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). Lower serials now count only after `halden serial`. `TestStoriesThatFailed` plays this story as `F960`.
