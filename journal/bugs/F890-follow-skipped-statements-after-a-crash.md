# F890: `halden follow --state` skipped statements after a crash

**How it showed.** A tester of the clients cut the power while the output went to a file. Up to 30 s of statements were missing from it for good. A follower that was killed just after its first line also went on from the new head (B12).

**Cause.** The place was synced, and the output never. And a new folder had no place until after the first line.

**Fix.** The output is synced before the place moves, as [the monitor's](F41-the-monitor-uses-changes-up.md) is, and a place is stored before the first line too (`keepPlace`).

**Cost.** One more sync for each statement, if the output is a file. The place before statement 1 has a new form, which earlier builds say that they cannot read.

**Tests.** `TestFollowSyncsALineBeforeItsPlacePassesIt` and `TestFollowHasAPlaceBeforeItsFirstLine` failed before and pass now. So does the tester's case.
