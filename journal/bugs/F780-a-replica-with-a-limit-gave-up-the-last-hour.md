# F780: a replica with any limit gave up most of the last hour when it jumped

**How it showed.** A tester of the operator's guides saw it in two ways, with `[keep] days = 90` on the replicas and witnesses that kept everything. After a rebuild, a change of 700 statements before was sent again under its key, was published a second time, and undid a later one. And a replica that started on an empty disk answered 503 for every full certificate that was over 600 statements older than its start. It fetched and refused the same ten each second. After a rebuild no replica served them.

**Cause.** An empty ledger with limits, however wide, set its floor 600 statements below its first jump. A rebuilt leader reads back no further than its floor, and a full certificate was taken only if the ledger had its statement.

**Fix.** A replica that jumps fetches the statements of an hour, and at least 3,600, as far as its limits allow: none that are too old to keep, and no more once it is over `gb`. A full certificate from another replica whose statement is below the floor is taken on its signatures.

**Cost.** A new replica with limits fetches an hour of the log in place of ten minutes, and its rebuild takes as long as one without limits. If no node has all of that hour, it reports the rest as missing, as a replica without limits does.

**Tests.** `TestARebuildWithLimitsRecognisesTheRepeatsOfAnHour`, `TestARebuildWithLimitsGetsBackTheFullCertificatesOfAnHour`, `TestAReplicaTakesTheFullCertificatesOfWhatItHasNoRoomFor`, `TestAJumpLeavesWhatIsToBeRecalled` and `TestRecallingStopsAtTheLimitOfBytes`.

**Second fix** (`search.go`). A leader also asks the witnesses for the full certificates of statements that it has pruned or cannot get, and all replicas take those on their signatures. That costs one search in a term for each that nobody has.
`TestARebuildWithoutRoomForAnHourGetsBackItsFullCertificates` and `TestARebuildGetsBackTheFullCertificatesOfStatementsThatNobodyHas` fail without it. The hole of a replica that cannot get its hour was [F871](F871-a-removal-waited-for-history-that-nobody-had.md).

**Third fix** ([`readback.go`](../../internal/protocol/catchup/readback.go)). If the limits had no room for an hour, a rebuild still recognised only the repeats of what the replicas kept.
Now the leader fetches the statements below its floor without storing them. Each is checked against the root that the next one names, and only the statement and the fingerprints of its changes stay, in memory, until they are adopted.
To let the ledger exceed its limits meanwhile was not tried: the limits may be all the room that the disk has.
A rebuild or a restore with narrow limits now fetches as much as one without, and waits 5 s more if no node has the whole hour. A new leader fetches again what the last had not adopted. No message or file has changed.
`TestARebuildWithoutRoomForAnHourRecognisesItsRepeats`, `TestARebuildReadsBackBatchesThatItDoesNotKeep`, `TestARestoreReadsBackWhatItDoesNotKeep`, `TestTheNextLeaderReadsBackTheRest` and `TestLiarsCannotHideKeysFromARebuild` fail without it.
Its sibling is [F920](F920-a-rebuild-took-a-refused-batch-for-a-pruned-one.md).
