# F2390: a version whose serial a zone by hand has taken is passed over in silence

**Who found it.** A reader of the tests, who wrote out the story of [F851](F851-a-running-replica-refused-a-good-version.md). It has not been played with real processes.

**How it showed.** The primary has 7. A zone is sent by hand as 8, and an edit follows. The primary then makes an 8 of its own. That is not published, as the rule of the highest serial demands. But nothing is logged, and the status names no problem. Without the edit, both say to raise the serial.

**Cause.** After an edit, a replica cannot compare a version with the zone that took its serial (`publish` in `internal/dns/primary/version.go`). It takes them for the same, as they are if the operator has sent the primary's own version.

**Still open.** The primary's next version ends it. A fix must keep a digest of the zone that took the highest serial.

**Test.** `TestBugAVersionWhoseSerialAZoneByHandTookIsPassedOverInSilence` is expected to fail.
