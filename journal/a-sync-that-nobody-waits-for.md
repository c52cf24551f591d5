# A sync that nobody waits for

## The problem

`bursts` kept failing, and we kept blaming the host. Then it failed in a run from which the host took only 8%: 3 ticks were late, and a batch of 410 kB took 15.6 s, where one of 956 kB had
just taken 8.3. The two earlier batches had cost the ticks nothing. So there was a second state that the system could fall into, and a busy host only pushed it there.

We could not order a busy host, but we could take cores away. Under `taskset`, with 18 cores of 32, `bursts` cut down to 50 s and two batches fell into that state in two runs of two.
In a third, of 26 s and one batch, it did not.

In that state processors were **idle**, a thousand or two threads were waiting for the disk, and the disk wrote 100 MB/s where it can do 400. A witness's sync took 400 ms. Raft's commits
took as long, and a tick needs two. We sampled the kernel's stacks:

| waiting for a turn at the disk | samples |
| --- | --- |
| the kernel's threads, for a signing record or Raft's log | 19,196 |
| witnesses' own threads, in `fdatasync` | 6,112 or more |
| witnesses' own threads, in `fsync` of a folder | 3,630 or more |

It was [the queue that we had already found](the-queue-before-an-idle-disk.md). We had taken the one urgent write out of it, and left the others because nobody waits for them: a batch's
file, the ledger, the saved snapshot. But the queue is the whole disk's. A thread that gets a turn and no core keeps the turn from everybody, and the urgent write still needs two.
A batch is when every witness makes such syncs, and also when cores are scarcest.

## The options

| | |
| --- | --- |
| Write a batch's file around the page cache, as we had planned | Not built. It mends one of four kinds of plain sync, and not the folder's, which follows each |
| Put off syncs while rounds are slow | Not built. The batch then waits, and the backlog behind it grows |
| **Leave every sync to the kernel's threads** | They do not queue behind witnesses for a core. It is one function, `Folder.sync` |

The chute used to take one request at a time. Now it takes eight, or a large file's sync would keep the record waiting inside the process instead.

The same 50 s on 18 cores, with under 2% stolen:

| | a witness's sync, p50 / p90, ms | most threads blocked | ticks, p50 / worst, ms | late | the large batch, s |
| --- | --- | --- | --- | --- | --- |
| before | 282 / 572 | 1,792 | 1,627 / 3,428 | 4 | 20.6 |
| before, again | 269 / 693 | 2,092 | 2,488 / 5,388 | 15 | 33.1 |
| after | 16 / 189 | 323 | 796 / 4,629 | 5 | 17.7 |

The queue was gone, and Raft's first commit was back at about 20 ms. The five late ticks came at the end, with every core busy, and led to [the next change](spreading-a-batch.md#one-pace-for-all-batches).

## What it costs

- More of a witness's CPU is in kernel threads, which the lab does not count. In `steady` that is a few syncs a minute.
- A sync that has failed in the chute must not be tried again the plain way. Linux reports a failure once, so the second try would succeed. Only a request that the kernel has not begun falls back.
- Each process takes eight of the kernel's 65,536 places for asynchronous requests. Past that limit, syncs go the plain way.
- Witnesses with disks of their own gain nothing, and on a quiet machine [`steady` is as it was](the-fifth-results.md#old-and-new-in-turn).

## What it may explain

In an earlier collapse, replicas said 404 for a certificate that a client had had for 3 s. The witnesses that are asked to hold a certificate serve it at once, and replicas only when
Raft has committed it, which in this state took seconds. We think that was the cause, and have not reproduced it.

## Wrong guesses

- That the failures were the host's, because old and new code failed alike at a tenth of the size. A tenth of the witnesses do not fill the queue.
- That a busy host could be kept off by never letting a core go idle, since it took far more from our runs than from a program that only spins. In the one run in which we tried that, it took 39%.
- That the leader's stars were what fed the overload, since its bytes rose with it. They came after the disk had stopped, and cost a witness about as much as a second relay does.
