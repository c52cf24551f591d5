# F866: a high serial that had been taken back held up the primary's versions for good

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix set the serial 7000000 by hand, with another change in its statement, and then sent Knot's version 7 with `--serial keep`. From then on each version whose serial a change by hand had taken was refused. That fix had brought this.

**Cause.** A zone whose root is not known stands for every version up to its serial. It was dropped only if the serial went below the tag's own.

**Fix** (`putback.go`). The serials begin anew once the primary shows the published zone, or one that was sent since, whatever the tag's serial. From then on an unknown zone above the published serial stands only for a version with its very serial.
A tag says so with a bit in that zone's record.

**Cost.** A new version with just that serial is refused while there is a change by hand to undo. [F44](F44-the-primarys-serials.md) has what is left.

**Since then** a shared statement is replayed, so such a zone is seldom unknown. One that is also refuses a lower version that would undo a change by hand: see F44.

**Tests.** Both cases of `TestAnUnknownZoneThatWasTakenBackHoldsUpNoNewSerials` failed before and pass now.

**Attack.** A tester found that the old unknown zones, which a tag now keeps, took the places of its 32 old versions. After 40 changes by hand that wrote out a serial and shared their statements, the version before the last was published again, and undid a confirmed change.
Versions, zones by hand and unknown zones now have 32 places each, which can add about 5 KB to a tag. Two cases of `TestZonesByHandPushNoOldVersionOutOfATag` failed before.

**Attack.** If changes by hand brought the published serial up to the unknown zone's before a replica had fetched the version, that zone still held up every version up to its serial. Now it is enough that it has been taken back.
Both cases of `TestAnUnknownZoneStaysTakenBackThoughThePublishedSerialHasReachedIt` failed before.

**Attack.** For a signed zone the new beginning was only in memory until the tag was next renewed, so replicas that restarted refused the new versions. A signed zone now gets its tag at once, like any other: one more change that alters nothing for each version that is sent by hand.
`TestTheSerialsOfASignedZoneBeginAnewInTheLog` failed before. `TestASignedVersionIsGivenNoOtherSerial` is for a rule that had no test.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). Lower serials now count only after `halden serial`. `TestStoriesThatFailed` plays this story as `F866`.
