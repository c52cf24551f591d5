# F2390: a version whose serial a zone by hand has taken is passed over in silence

**Who found it.** A reader of the tests, who wrote out the story of [F851](F851-a-running-replica-refused-a-good-version.md).

**How it showed.** The primary has 7. A zone is sent by hand as 8, and an edit follows. The primary then makes an 8 of its own. That is not published, as the rule of the highest serial demands. But nothing is logged, and the status names no problem. Without the edit, both say to raise the serial.

**Cause.** After an edit, a replica could not compare a version with the zone that took its serial. It took them for the same, as they are if the operator has sent the primary's own version.

**Fix.** The count and [the order](../what-the-serial-order-states.md) keep the root of the statement in which a zone by hand took the highest serial. Any other zone under that serial raises the alarm.

**Cost.** If an edit shares that statement, the very zone that was sent raises the alarm too, until the primary's next version.

**Test.** `TestAVersionWhoseSerialAZoneByHandTookRaisesAnAlarm`.
