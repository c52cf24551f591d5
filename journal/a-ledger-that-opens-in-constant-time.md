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

## The same, for whole processes

`lab/long-run.sh ./halden /dev/shm/run ../shared/data/root-zone/root-2026082102.zone` runs three replicas and eight witnesses at up to
100 statements a second, with a few changes a second to 200 names. Every 10,000 statements it reads the private memory of nodes that
stay up, and kills and restarts a witness and a replica. One run, of 28 minutes. Its cores were crowded with other work, so
the times, which are by the clock, are several times the processor's and vary by chance.

| statement | witness, MiB | two replicas, MiB | a witness opens / signs, ms | a replica opens / is ready, ms |
| --- | --- | --- | --- | --- |
| 10,000 | 13.6 | 18.8, 16.7 | 100 / 163 | 540 / 788 |
| 20,000 | 12.5 | 19.1, 17.2 | 131 / 217 | 598 / 860 |
| 30,000 | 10.7 | 19.4, 18.0 | 48 / 85 | 309 / 532 |
| 40,000 | 10.4 | 19.4, 17.7 | 131 / 290 | 764 / 1,119 |
| 50,000 | 13.4 | 19.4, 18.8 | 64 / 211 | 381 / 522 |
| 60,000 | 11.1 | 20.0, 19.3 | 175 / 568 | 849 / 1,049 |
| 70,000 | 10.5 | 20.0, 19.8 | 57 / 178 | 445 / 783 |
| 80,000 | 12.7 | 19.9, 19.4 | 64 / 210 | 488 / 747 |
| 90,000 | 11.5 | 20.2, 18.6 | 80 / 143 | 550 / 806 |
| 100,000 | 11.0 | 20.4, 18.6 | 70 / 229 | 600 / 830 |

A witness is flat, and no start gets slower. The replicas gain nearly 2 MiB. They remember the keys of the last 65,536 changes, a
limit that this run did not reach; that would explain it, but we took no heap profile.

In the same run a witness was stopped at statement 1,012 and started again **86,400 statements later. It signed after 517 ms,** on
loopback, of which the jump took 267.

The replica's column showed something else: it parsed the first zone's file at every start, though only an empty log has a use for
it. Now it does not, and on the same crowded cores it opens in 100 to 170 ms.

## What a restart costs

Of 143 ms of CPU that a witness spent in its first four seconds (37 restarting among 150, still on QUIC), opening the ledger took 19.
A young ledger has no saved snapshot and replays the first zone, and we had meant to save one early, since loading took 10 ms against 29.
But most of that difference was garbage: the payloads were joined into one slice, which was copied again and again as it grew, and
`Apply` built the whole zone in its scratch space. Without those, and with the quicker `Apply`, opening allocates 6 MB and not 15, and takes 15 ms against
12.5 for loading. So we do not have 2,000 witnesses write their snapshots at once.

The rest is hashing the zone. A state file that held the trie's hashes would avoid that, by trusting a checksum where we now
check the certified root. We kept the check.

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
