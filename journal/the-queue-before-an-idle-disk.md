# The queue before an idle disk

## The problem

`steady` met its p99 on a quiet machine, and missed it by 100 to 260 ms whenever the machine's host was busy. We had put that down to
stolen processors, and had not looked. Then we printed each round of a run of 150 s, in which the host took 5% and 29 ticks were over the aim of 354 ms.
In most of those the signers came at one or two a millisecond for a tenth of a second, and then at ten.

So every witness wrote down four times in each round. For those near enough to matter, as p50 / p90 in ms:

| the tick's wait | the proposal's lateness | checking it | **the sync** | signing |
| --- | --- | --- | --- | --- |
| 248 | 0 / 4 | 0.1 / 0.2 | **0.8 / 1.8** | 0.3 / 0.4 |
| 403 | 9 / 17 | 0.2 / 1.6 | **149 / 175** | 0.3 / 1.0 |
| 417 | 11 / 48 | 0.2 / 10 | **46 / 154** | 0.3 / 1.2 |

**Our next guess was a slow disk, and that was wrong too.** In the kernel's trace of a tick of 512 ms, no request took the disk more than 6 ms.
For 80 ms it was given 13 requests, while over 600 were asked for. The witnesses' stacks said where they were: in `rq_qos_wait`.

## Why

That is Linux's throttle on writeback. It lets only so many writes be under way, so that reads do not starve, and it hands a free turn to a sleeping thread
*before* that thread has a core. A turn that falls to a thread on a stalled or crowded core is lost for as long, and since turns pass quickly
through all the others, they collect there. One sync needs three turns in a row: for the data, for the inode, and for the flush.

[Our benchmark of ways to sync](one-sync-and-how-to-write-it.md) had found no difference between them. Its threads had nothing else to do, and never waited for a core.

## The options

The throttle can be switched off, but that takes root, and neither a witness nor the lab may ask for that.

The host's mood changes by the minute, so two runs cannot be compared. We built every way into one program, and had it go from one to the next
with each second. The first run was 90 s, with 5% stolen:

| way | the sync, p50 / p90 / p99 | the ticks, median and two worst |
| --- | --- | --- |
| write, then `fdatasync` | 16 / 132 / 214 | 319, 428, 453 |
| `O_DIRECT` write, then `fdatasync` | 2.4 / 22 / 116 | 267, 366, 369 |
| the same, with the sync left to the kernel's threads | 7.5 / 31 / 79 | 272, 320, 322 |
| **one asynchronous request, `O_DIRECT` and durable** | 3.7 / 22 / 32 | 268, 294, 304 |
| no sync at all, as a bound | 0.3 / 3.5 / 24 | 261, 271, 321 |

This is unfair to the first row, which had to read back pages that the others had thrown out of the cache. But by itself it had given
a p99 of 96 to 218 ms in three runs with less stolen. The other three then met in pairs:

| stolen | ticks each | | ticks over 354 ms | the sync's p99 |
| --- | --- | --- | --- | --- |
| 4% | 35 | direct write and `fdatasync`, against one request | 0 and 0 | 48 and 66 |
| 8% | 75 | the same | 10 and 4 | 273 and 128 |
| 12% | 60 | the sync left to the kernel, against one request | 17 and 14 | 186 and 194 |

A direct write needs no turn. With one request, the kernel's own threads take the other two, on the core that has the disk's interrupts, and at a priority
that does not wait for witnesses. Its trace shows next to no waiting for turns. We chose it: [`aio_linux.go`](../internal/store/disk/aio_linux.go).

## What it costs

- **Some CPU moves out of sight.** The kernel's threads took 130 ms a second, or 0.07 ms for each witness, which the lab's figure for a witness no longer
  includes. A leader makes about nine such writes a second, which would be 0.6 ms.
- That work is all on one core, so one disk takes about 14 syncs a millisecond. A round asks for nearly as many, and the sync is still the largest part of most slow ticks.
- Witnesses with disks of their own gain nothing. A replica does: its sync no longer needs a second thread, and two of the runtime's private names are no longer used.
- A writer lets go of its processor. If a witness is busy in the background just then, getting it back takes about 20 ms.
- The kernel needs about 100 ms to be rid of a killed process. A node that starts now waits half a second for its folder's lock.
- Where any of it is refused, as on a disk of larger sectors, the plain way is used. Only ext4 has been tried, and no real power cut since.

The sync itself is as it was. A reviewer counted 206 flushes of the disk's cache for 200 records, and none without one.

## Scheduling did not help

Other slow ticks are short of cores. We changed how the witnesses are scheduled every two seconds, 24 ticks for each way:

| | median | two worst |
| --- | --- | --- |
| as before: `SCHED_IDLE`, on any of 30 cores | 273 | 313, 322 |
| each on one core | 283 | 372, 383 |
| each on three | 265 | 340, 342 |
| niceness 19 instead | 268 | 364, 366 |
| that, and each on one core | 271 | 343, 351 |

Keeping them off the disk's core gave 262, 308 and 323 against 265, 325 and 327, over 60 ticks each, which is too little to go by. The lab is unchanged.

When the host takes 8 to 12%, the slowest ticks are late in every column of the first table. We know no cure for that but less work.

## The ceiling

We came back to this when the same program gave `steady` a median of 262 ms in one hour and 290 in another. In a traced run with 8% stolen, the eight slowest ticks had a median sync of 44 to 108 ms, while the proposal
was 7 to 15 ms late and checking and signing took under 1. **What the host slows is the disk,** more than the processors.

A program that does nothing else had 1,920 files written and made durable at once. Six times each, in turn:

| way | ms | requests | of that time, the disk's core was busy |
| --- | --- | --- | --- |
| A: one request, as we do | 189 to 222 | 5,750 | all of it |
| B: a direct write, then an asynchronous `fdatasync` | 112 to 131 | 5,700 | 70 to 100 ms |
| D: a direct write, then `fdatasync` of *another*, unchanged file | 70 to 77, and once 110 | 3,840 | 40 to 70 ms |
| the write alone, not durable | 36 to 42 | 1,920 | 20 to 40 ms |

So that hour's ceiling was under 10 syncs a millisecond, not 14. The 1,400 that a round needs begin to arrive 25 ms after the tick, and the last, from the witnesses that end the round, at about 120. At 14 those wait
10 ms, and at 10 they wait 45. That is the size of our misses.

A third of the requests are for the inode. Each write changes the file's time, and ext4 without a journal writes the inode even for `fdatasync`. D avoids that, because any sync flushes the whole disk's cache.

Then 2,000 witnesses, going from one way to the next with each second. C is a write to the page cache and an asynchronous `fdatasync`, and E is A or B by the toss of a coin. The median sync and the median wait, in ms:

| stolen | ticks each | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- | --- |
| 10% | 25 | 44, 346 | 26, 333 | | 13, 314 | 33, 340 |
| 19% | 35 | 57, 403 | 35, 388 | | | |
| 24% | 20 | 61, 387 | 50, 385 | 38, 442 | 17, 345 | 64, 420 |
| 33% | 20 | 95, 465 | 72, 459 | | 33, 414 | 102, 469 |
| 40% | 25 | 130, 818 | 98, 783 | 123, 803 | 57, 952 | 135, 802 |

B's shorter sync is largely paid for by waking twice. In the quietest of these runs it did win: 13 ms at the median, and 46 at the 90th percentile. But on a quick day, in the first table of this page, it lost 4 and about 20,
and it costs every witness in the world a second waking. **A stays,** on thin evidence. A witness could go over to B while its own syncs are slow, and we have not tried that.

**D is 30 to 50 ms quicker in three runs of four, and we will not use it.** It never syncs the record. That the record is durable all the same is true of this file system today, and promised by none, and if it stopped being true an honest
witness could sign twice after a power cut. A file system with a journal does not write the inode here in the first place, so it would help only the lab.

For the same reason we did not make the near witnesses, who have 100 ms to spare, leave the disk to the distant ones. By the sums above it would be worth about 35 ms in the lab. Among witnesses with disks of their own it would only
use up the time in which a near group's failure can be mended.
