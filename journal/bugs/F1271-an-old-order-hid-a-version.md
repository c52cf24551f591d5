# F1271: a replica that lacked statements undid a change by hand

**How it showed.** The tests that went with [the tags](F44-the-primarys-serials.md) were held against those that replaced them. The new ones pruned the log only after a follower had noted the serial. Without that, a version was published twice, and the second time undid a confirmed change by hand.

**Cause.** The order held the serial that was published when it was made. A replica that could not read back to the order took the same published serial as proof that no version had followed. But a version can go out without moving that serial.

**Fix.** The order holds no such serial. For a replica that cannot read back to it, the published serial counts as taken. The followers renew the order, once in 60 statements, for as long as the published serial is above the highest.

**Cost.** A replica with a new disk may refuse a version whose serial a change by hand has taken, until it has the statements.

**Three lesser faults** showed in the same reading. A change by hand that kept the serial raised an alarm, and caused whole transfers. A primary that stayed below a serial which kept rising raised none. And a TTL of 2³¹ or more stopped the zone, where RFC 2181 has it read as 0.

**Tests.** `TestAReplicaThatCannotReadBackToTheOrderUndoesNothing`, `TestAChangeByHandCausesNoAlarmAndNoWholeTransfer` and `TestAPrimaryThatIsBelowARisingSerialShows` failed before. See also `TestNoVersionIsPublishedTwiceWhateverAReplicaLacks` and `TestATTLWithItsHighestBitSetIsZero`.
