# F961: an old version that the log still had undid a confirmed put-back

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix let Knot publish 36 versions from 101, put the serial back to 1, and had Knot offer 102 again. It was published over the put-back, though the log was whole, as it is by default, and had that version with its tag.
In the same log, a new version was refused after a change by hand, which that fix had brought.

**Cause.** A tag names 32 old versions, and has one unknown zone for the rest. A replica judged by that zone alone.

**Fix** (`search.go`). Before an old unknown zone decides on a version, the replica looks for the version in the log: in the tags, and in the zones that were sent by hand, with a replay for those that share their statement.
If it is there, it undoes no change by hand. If the log shows that it never was, it is published. Only if the log cannot tell does the unknown zone decide, as before.

**Cost.** While the primary's serial is below an old unknown zone, the version after each change by hand waits for a reading of the log, for at most a minute. For a version that stays refused, that is repeated with each tag, so every 500 statements. F44 has what is left.

**Tests.** `TestAVersionThatOnlyTheLogStillHasUndoesNoPutBack`, `TestAWholeLogHoldsUpNoNewVersion`, the whole log of `TestAVersionBehindAFullTagUndoesNothingOnceSerialsHaveBegunAnew` and the random histories of `TestAWholeLogTellsEveryOldVersionFromANewOne` failed before.
`TestTheLogIsSearchedOnceForARefusedVersion` limits the cost. With Knot, 102 is now refused, and the new version is published.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F961`.
