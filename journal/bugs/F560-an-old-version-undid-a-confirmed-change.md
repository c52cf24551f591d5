# F560: a replica that restarted or woke undid a confirmed change with an old version of the primary's

**How it showed.** A tester of the clients had Knot make a version that equalled the published zone, serial and all. A change by hand was then confirmed, and stood for 35 s. One replica was restarted, or woke from a pause, and published that version again under a new serial.

**Cause.** [F44](F44-the-primarys-serials.md)'s fix left no tag for a version that needed no change. So the log was the same whether the version had come before the change by hand or after it, and no reading of it could be right in both cases. [F561](F561-a-new-serial-was-never-published.md) is the other one.
Likewise a replica forgot the highest serial when the primary went back, and published that version again when it returned.

**Fix** (`tag.go`). Every unsigned version leaves a tag, if need be in a change that is nothing else. A version is new if its serial is above the last tag's, and nobody has sent it whole since.
The key of a bare tag names the zone and the tag before, so a late replica cannot put an older tag after a newer. The last tag is written again every 500 statements, so that the shortest log that pruning leaves still has one.

**Cost.** With an unsigned primary, a change of two edits that alters nothing: at first contact, for each such version, and about every 8 minutes. Each replica reads the changes of every statement once more, and up to 3,600 at its start.
A version takes effect when its tag is published, like any other: a change by hand that comes before any replica has written that may be undone by it. A primary that has gone back is followed again only above its highest serial, as a replica that had restarted already required.

**Tests.** `TestAVersionThatEqualsThePublishedZoneUndoesNoLaterChange`, `TestATagThatIsOvertakenIsWrittenAtTheNextTry`, `TestAPrimaryThatGoesBackAndForthUndoesNothing`, `TestAPrunedLogStillHasATag` and the random histories of `TestEachVersionIsPublishedOnce` failed before and pass now.
`TestALateTagDoesNotFollowANewerOne` and `TestASerialThatIsPutBackVoidsTheTag` guard the new rule. The case of `TestTransfers` in which nothing is new now expects the tag, and the same zone.

**Attack.** A tester played 263 random steps of versions, changes by hand, restarts and pauses, and found only the cost above. It found the case "nothing new" of `TestTransfers` weaker than before, since a whole transfer would have passed. That case again answers none, and now looks for the tag.

**Since then** [the highest serial](../the-highest-serial.md) has replaced the tags, and their cost. A version whose serial any change has written out undoes nothing, whether or not a replica has fetched it. Any other version is new, and takes effect when it is published.
