# F850: a version that was forced by hand was published again, over a confirmed change

**How it showed.** A tester of [F842](F842-a-version-sent-by-hand-had-no-tag.md)'s fix had the gate refuse Knot's version 8, stopped Knot, forced 8 by hand and made another change. Knot came back with 7, and then had 8 again. The replicas published 8 once more, and the change was gone.

**Cause.** A sighting and a tag both say that no version above their serial has been published. Three places said so on the primary's word alone, though the primary had gone back: each look moved the sighting on under the primary's serial,
an old tag was renewed if the primary had its serial, and a tag that had been overtaken was written later, whatever had overtaken it. Each hid the zone that was sent by hand.

**Fix** (`sighting.go`). A sighting comes from the log alone: the last tag's serial, and the serial and root of each zone that was sent by hand since. Where the log does not show that, it has the published serial, and a version up to there is judged by reading backwards.
That takes the place of [F844](F844-a-primary-that-came-back-undid-a-change.md)'s special case. A tag is renewed, or tried again, only if no serial has been written out meanwhile.

**Cost.** After a whole zone or an SOA record by hand that is not the primary's version, the tag is not renewed until the next version, even if the primary is well. If the log is pruned meanwhile and every replica restarts, a version whose serial has been taken is refused: see [F44](F44-the-primarys-serials.md), which also has what is left of this bug.
During that time each look replays the changes since the last, and a replica keeps 36 bytes for each such zone.

**Tests.** The five cases of `TestAVersionThatWasSentByHandUndoesNothingAfterThePrimaryShowedTheOneBefore`, `TestATagThatIsOvertakenHidesNoVersionThatWasSentByHand` and the random histories of `TestEachVersionIsPublishedOnceThoughThePrimaryGoesBack` failed before and pass now.
`TestAReplicaThatStaysUpRemembersAZoneThatWasSentByHand` limits the cost.

**Attack.** A tester put the published serial back, and an old refusal then held up a good version. Every look now ends such a refusal: `TestARefusalEndsWhenTheSerialIsPutBack` failed before.

**Since then** a tag lists the zones that were sent by hand, and is renewed past them: see [F44](F44-the-primarys-serials.md). That has ended the cost above, and the like limits of F840, F842 and F851.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F850`.
