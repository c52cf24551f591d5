# F5012: a wiped witness never fetched its share

**Found by** a model testing the core. Release 0.8.0 has it.

**How it showed.** On a new disk of the size that the guide asks for, a witness fetched the last 600 statements and no more. The status said that all was well.

**Cause.** It fetched nothing old while it lacked its reserve. The reserve includes four times the zone, which no thinning can free.

**Fix.** It fetches its share while the disk has the zone's size free, besides the history's part of the reserve. Below that it waits, and the status fails and says why.
A first try fetched only below the floor of thinning, and failed on real processes: a history in one file is not thinned, so its floor stays at 1.

**Cost.** On a disk that is too small, the share now takes room that a new version of a large zone might have used.

**Test.** `TestAWitnessWithoutRoomForFourZonesFetchesItsShare` and `TestSummarize`.
