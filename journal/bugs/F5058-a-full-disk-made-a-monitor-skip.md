# F5058: a full disk made a monitor skip a hijack, or fall silent

**Found by** a model testing the owner's tools.

**How it shows.** A monitor that began on a full disk never reported a hijack that was undone between two passes. Another, whose list was edited while the disk was full, sent nothing more until there was room.

**Cause.** When an alert could not be saved, the monitor went back to its stored place in order to raise it again. With no stored place it began anew at the head. With one for other names, it waited until it could save.

**Fix.** A monitor never goes back. An alert that cannot be saved waits in memory, and is delivered from there with the usual repeats. The place is stored only after all alerts, so a crash repeats them. An edited list is taken up in memory, by a light monitor too. A single run now also sends what it cannot save.

**Cost.** From cron, each run on a full disk repeats its alerts, with the same ids. Beyond 1,000 unsaved alerts, those that have been delivered are no longer kept for the disk.

**Tests.** `TestAMonitorThatCanSaveNothingMissesNothing`, and `TestThePlaceMovesOnlyOnceTheAlertIsSavedAndARepeatIsKnown` for a single run.
