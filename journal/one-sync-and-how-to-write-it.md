# One sync, and how to write it

## The problem

A witness may release its piece only when its record is on disk, so one sync is on every statement's path. In the lab,
2,000 of them fall on one disk in the same instant. The design had measured 143 against 152 ms a round for a preallocated
file and an appended one, and we expected the way of writing to matter a good deal more once every witness also appends
to its ledger.

## What we measured

`go test ./internal/store/disk -run none -bench CrowdSync -benchtime 24x`: 2,000 threads each write 1 KiB to a file of their own
and make it durable, twice a second, and each appends 1.5 KB to another file that it never syncs. The figure is the time
until 70% are done, median / worst of the rounds, in ms. The machine was not idle in either run.

| way | 24 rounds, one folder | 16 rounds, a folder each |
| --- | --- | --- |
| no sync (the cost of the benchmark itself) | | 2 / 5 |
| append, fdatasync | 86 / 131 | 90 / 124 |
| fallocate, fdatasync | 90 / 128 | |
| overwrite written blocks, fdatasync | 101 / 135 | 91 / 148 |
| the same, `O_DSYNC` | 99 / 127 | |
| the same, `O_DIRECT` and fdatasync | 88 / 138 | 83 / 123 |
| the same, `O_DIRECT` and `O_DSYNC` | 94 / 135 | |

**The guess was wrong: here the way does not matter.** This disk is ext4 *without a journal* on a virtual device with one
queue, and it does some 15,000 syncs a second however they are asked for. Its counters showed 2.7 to 2.8 writes a sync in
every way, and about one cache flush for eleven syncs, which took four fifths of the busy time. What overwriting avoids is
a commit of the journal, and there is none to avoid. So on one machine the 1,400 syncs of a statement take about 90 ms of
the disk's time, overlapping with the proposal's spread. Witnesses on machines of their own do not share that queue.

## The decision

Overwrite, with plain fdatasync. We have not measured a file system with a journal, and speed is not the reason:

- A witness whose disk fills up goes on overwriting what it owns (unless the file system copies on write).
- A file whose size is known can be seen to have been cut short.
- `O_DIRECT` was 9 to 13% ahead of buffered overwriting in both runs, but no better than appending in one of them. That is
  too near the noise to pay for alignment rules and a fall-back for file systems that refuse it.

That was later overturned: [among processes that wait for cores, the way matters a great deal](the-queue-before-an-idle-disk.md).

## Telling a torn write from damage

The usual log has one checksum a record, and drops a bad last record as torn. But a last record that rotted *after* its
sync looks the same, and dropping it lets a witness sign that number again. So every 512-byte sector has a checksum and an
epoch. A crash leaves each sector whole, old or new; anything else is damage, and the witness sits out. It costs 12 bytes
a sector. A test flips a bit in every byte of a log, and requires all the records or an error.

It cannot see a disk that acknowledges the last write and then returns the sector's older contents. That is a rollback,
and the start-up rules deal with it.

## What the tests found

`disk.Memory` tears unsynced writes by sector, fails calls both ways, and like Linux forgets the pages of a failed sync.
Cutting the power before every write of 300 random runs found that a *first* write which failed but happened, followed by
a crash while the files were being made again, looked like a log that had lost a file. The fuzzer found that a copy of one
file over the other made the log read one and append to the other.
