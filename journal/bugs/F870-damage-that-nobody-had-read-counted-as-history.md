# F870: damage that nobody had read counted as history that a replica held

**How it showed.** A reader suspected it after [F805](F805-a-lost-index-was-mended-a-record-at-a-time.md), and a test showed it. A page of a replica's index was zeroed while it was stopped. It told the others that it lacked nothing, and `replica remove` let the only other copy go. A zeroed page of history did the same.

**Cause.** A record became a hole only when somebody failed to read it, and nobody reads old history.

**Fix** ([`scrub.go`](../../internal/store/ledger/scrub.go)). A replica reads all of its history back after each start, and a week after each reading. What it cannot read is a hole, and is fetched again. Until the first reading has ended, it reports what is unread as missing.

**Cost.** 2,560 statements are read in a second, in the background, with up to half a core: 34 s for a day of the log, and 3.4 hours for a year. If all the replicas that stay have just started, a removal waits that long, or takes `--force`.
Damage that comes after a reading is found by the next, so `docs/disks.md` says to restart the replica that stays before the last other copy goes. Witnesses did not scrub until [F1120](F1120-witnesses-never-scrubbed.md), which also made a reading 16 times as quick.

**Tests.** `TestAReplicaIsNotReplacedByOneWhoseDiskHasLostHistory` fails without the fix. `TestAScrubFindsWhatNobodyHasRead` covers the ledger's part, and the second reading.

**Attack.** A tester restarted the replica that was to stay, and removed the other within a second. That went by the last keepalive of the process that had ended, and the only sound copy was lost.
A removal now first waits for a new word from each replica that is in touch, which takes up to a second more (`TestARemovalDoesNotGoByTheWordOfAReplicaThatHasJustStopped`).
