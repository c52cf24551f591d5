# F806: a limit frees nothing of the newest segment

**How it showed.** A tester suspected it, and a test showed it. A node without limits and with under 64 MB of history had a full disk. It was given a limit and restarted, and freed nothing.

**Cause.** Pruning takes whole segments, and only once the next has begun and has 600 statements. A full disk has no room for those.

**Fix.** None. It would take holes punched in the segment that is being written. After a crash that one is scanned from the last saved state, and the scan ends at the first hole, so a mistake there would lose the head. No data is lost as it is, and `docs/disks.md` now says what a limit can free.

**Cost.** None.

**Tests.** `TestBugAFullDiskCanBePrunedWithinItsOnlySegment` shows it, and is expected to fail.

**Still open.** On a disk that is full, a new limit frees nothing of the newest file of history, which has up to 64 MB. If the node has no older one, it stays stuck. Free some room by other means, or stop the node and delete `data/ledger.*` and `data/archive/`, if another node keeps that history.
