# A ledger that opens in constant time

## The problem

Every node keeps the whole history and serves any statement, proof or tile of it. It has 12 MiB in all, may sync once a
statement (and the signing record has that sync), and after an outage 2,000 of them start at once.

## Options

- **An embedded database.** The design measured one bbolt transaction a statement at 303 ms a round against 143.
- **A file each for records, offsets and hashes**, the usual layout of a transparency log. That is three writes a
  statement, and three syncs whenever the leader asks a witness to hold a certificate, which is on the critical path.
- **One history file that is the only truth**, with an index that can be rebuilt from it. Chosen: one write to publish,
  one sync to hold. The index of the last few minutes stays in memory, and is written with the snapshot.

The log's hashes are records like the others: the subtrees that a statement completes are stored with it. After a jump,
the right edge of the skipped part stands in for it, so proofs between later statements work at once.

## Saving the snapshot

Opening is loading the saved snapshot and applying the changes since, in bulk, with one check of the root at the end.
`BenchmarkOpen`, the root zone, five changes a statement, one core of a heavily loaded machine:

| statements since the save | 0 | 300 | 599 | 100, never saved |
| --- | --- | --- | --- | --- |
| ms to open | 10 | 17 | 24 | 29 |

We had hoped for a few milliseconds. Loading and hashing the zone is 10 by itself, so saving more often than every 600
statements would buy little, and 2,000 witnesses on one disk already write 4.5 MB a second of snapshots (1.34 MB each).
Each saves at a phase of its own, and off the machine's thread, so that no tick finds them all, or the leader, waiting.

Nothing grows: at 2,100 and at 100,100 statements the test's heap is 990 and 1,004 KiB, and opening reads 298 and 299 KiB.

## When the disk fails

- **Full.** Publishing goes on in memory for up to 8 MiB, and only `Sync` fails. The witness abstains, but stays at the
  head: in the lab, 45 witnesses all signed the first statement after their disks came back.
- **A failed sync.** Linux marks the pages clean, so a second sync would succeed and mean nothing. The ledger writes
  everything since the last good sync again.
- **Damage.** Each record names its own kind and number under its checksum, so a wrong index can hide a record but not
  swap it. What cannot be read becomes a hole, which is fetched again like any other. The test that damages each file in
  turn found the one record that was not: a retired roster. It now comes back from its handover's batch.

Known limits. Damage is found when a record is read; nothing scrubs. Damage in the part of history since the last save
moves the head back to just before it. A ledger that was begun with a later roster gets all earlier statements, but not
their certificates or rosters, which it has no way to verify.
