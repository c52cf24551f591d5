# F860: an old version of the primary's undid a zone that was sent by hand with a lower serial

**How it showed.** A reader of [F44](F44-the-primarys-serials.md)'s fix suspected it, and a test showed it. Version 8 was published, and zone 7 was then sent with `--serial keep`, and confirmed. At their next look the replicas published 8 again, signed or not.

**Cause.** A version above the published serial was never judged. Nor was any version judged again if the zone moved on between the look and the change.

**Fix** (`putback.go`). Every version is judged against each zone that it would replace. A tag names its version's root, and once the serial is put back that version is listed like a zone that was sent by hand.
Any other version up to the old serial is published only if the log, read back to a tag below it, shows that it never was. When the primary shows a zone that is published under the new serials, the tag lists up to 32 old versions, and the reading ends.

**Cost.** To have version 8 after all, raise its serial or send it by hand. After a serial is put back, each version up to the old serial costs a reading of the log until one is published. If that part is pruned it is refused, and the message says to send it with `halden submit --zone`.
Until the serials pass the old ones, each tag lists those versions. [F44](F44-the-primarys-serials.md) has what is left.

**Tests.** `TestTheLastVersionUndoesNoZoneWithALowerSerial`, `TestAVersionIsJudgedAgainIfTheZoneMovesOnBeforeItsChange`, `TestAnOlderVersionUndoesNoZoneWithALowerSerial`, `TestSerialsBeginAnewInAPrunedLogOnceAVersionIsSentByHand`,
`TestAnOlderVersionUndoesNothingOnceSerialsHaveBegunAnew` and the random histories of `TestNoVersionUndoesAChangeByHandThoughSerialsArePutBack` failed before and pass now.
