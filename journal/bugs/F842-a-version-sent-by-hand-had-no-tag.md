# F842: a version of the primary's that was sent by hand had no tag, and could undo a later change

**How it showed.** A reader of [F840](F840-the-tag-was-not-renewed-under-a-refused-version.md)'s fix suspected it, and a test showed it. The primary's version was sent by hand, and another change followed before any replica looked. When the primary went back and returned, the version was published again, over that change.
And the log had no tag from then on, so once it was pruned, replicas that restarted refused the next version.

**Cause.** A version got a tag only if a replica published it, or found it equal to the published zone. That the log showed it to be published was kept only in memory, until the primary had another serial.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). A version that is not new also gets a tag if the last serial that a change has written out is its own. The limit keeps a primary that has gone back from getting a tag that would declare later versions unpublished.

**Cost.** One change that alters nothing, and a reading of up to 3,600 statements, for each such version.

**Tests.** Both cases of `TestAVersionThatWasSentByHandGetsATag` failed before and pass now. `TestAnOlderVersionGetsNoTag` holds the limit.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F842`.
