# Six million names

**The problem.** With 800,000 delegations, [the race](the-race-against-knot.md) took 149 s for the first load, where a Knot secondary took 11. Larger zones were refused, until [the limit](a-limit-in-the-statement.md) could be raised.

Every figure here is one run, with NSEC3 and opt-out, on a Xeon of 32 cores that had 40 to 350 other things to run. So they are good to a factor of 1.5 at best. No quiet machine was to be had for them.

## What each change gained

With 300,000 delegations and `GOMAXPROCS=6`, in seconds. Knot took 3 to 4 for the load, and 18 to 21 for the re-signing.

| | first load | re-signing | a replica's peak, MiB |
| --- | --: | --: | --: |
| with [many signatures by one key](many-signatures-by-one-key.md) | 89 | 83 | 1,599 |
| and the four changes below | 48 | 59 | 787 |

- **The check for what Knot would not load** looked the apex up for every new name. On disk that is two pages to read and hash, and it took 18 s. It now looks once.
- **An IXFR's steps** looked each name up as it came, into one map: 13 s. They are now kept as bytes, and applied in order of path on all cores: 3 s.
- **The checks of each name** go by subtrees on all cores (`snapshot.Spread`), and yield in order, so the first error is the same.
- **Opt-out** cost two lookups for each name that is left out: 5 s. They were spread too. Later they were dropped for a zone whose links all have the flag, which at 2 million names had taken 15 s of seven cores.

**The stream** now deals a large batch lean, and the authority's own while the gate reads it. In the simulator's `migration`, 10 MB to 2,000 witnesses took 8.4 s in place of 10.4, and a witness sent 219 KiB a statement in place of 280.
The two were measured only together.

**Two million names found what 300,000 could not.** Each replica stalled for 0.6 s just after it had made its change, and lost the lead. Every new leader began the gate's work again.
We looked for work on the machine's thread, and it had none. `slices.Concat` and `slices.Grow` clear their memory in one call that Go cannot interrupt, so a collection stopped the process until that ended.
Large buffers now come from `make`. A witness also hashes a batch as it comes, a replica hashes one for its peers in the background, and the follower makes no comparison during a first load.
Stalls of 0.3 to 0.5 s remain, and one moved the lead in the run below. Their cause was not found.

**What did not pay.** On the stream's blocks of 39 kB, a signed zone packs to 0.650 with s2, 0.642 with its better mode and 0.60 with zstd, at a quarter of the speed. The rest is signatures and digests. So the stream keeps s2.
A new witness leaves its collector alone until the log has moved, so we took much of its peak for garbage. To limit that from the start saved only 5%: with a first zone of 800,000 names and NSEC,
four witnesses peaked at 757 to 768 MiB, against 796 to 802. That was not kept.

## Where it stands

[A zone in files](a-zone-in-files.md) has later figures.

| | 2 million: Knot | Halden | 6 million: Halden |
| --- | --: | --: | --: |
| first load, s | 34 | 297 | 497, and 677 in an earlier run |
| a version behind Knot, p99, s | | 0.16 | 7.4 behind the primary itself |
| a takedown during a re-signing, s, of which about 100 are the primary's | 133 | 290 | not run |
| longest between two statements, s | | 1.4 | 1.3 |
| peak MiB: the secondary, and a replica / witness / resolver | 4,873 | 2,721 / 1,529 / 2,459 | 8,196 / 4,156 / 2,251 |
| CPU for the load, s, likewise | 26 | 484 / 37 / 228 | 918 / 89 / 436 |

Each process had `GOMAXPROCS=8`. The first race had three replicas and two witnesses, and came before the savings on opt-out and on the resolver's memory. For lack of memory, the second had one replica, one witness and no secondary. The earlier run with 6 million served the same records as the primary.
A run with 800,000 names took 343 s for its load while the machine's load average was over 800, and says nothing.

| aim | outcome |
| --- | --- |
| Any version is one statement | **Met:** 1.59 GB in one |
| A version at most 3 s after Knot | **Met** at 2 million, and not shown at 6. There Knot made only four versions in 20 s. Each was served within 2 s of its submission, and why one was submitted 6 s late was not found |
| The load and a re-signing within twice their roofline | **Missed: the load takes 2.6 times its 193 s.** A batch takes at most 6 MiB/s of a witness's link, which is the target's 50 Mbit/s. At that rate the packed zone takes 165 s, and with headers and parity 260. The signatures take 28 s on seven cores. Making the change from the transfer takes 90, on one core for the most part. Only the gate runs beside the stream: the transfer and a first application come before it, and a witness's application and the resolver's check after it |
| No late tick meanwhile | **Met** in those two runs. In the earlier one with 6 million, a stamp reached the witness 5 s late while the machine was short of memory |
| 512 MiB for a witness or a resolver, and 2 GiB for a replica | **Missed at every peak.** Soon after the load of 6 million, a witness had 123, the resolver 556, and the replica still 5,719. Each holds the batch whole. A witness also keeps its symbols, and a replica the primary's zone and the edits. A replica that starts reads each recent payload whole |
| 10 MB in 3 s | **Missed: 8.4 s.** Dealing takes 5.1, since the leader sends a copy to each of 16 groups, 240 MB in all, on one thread that also runs the rounds. Its link would need 1.9 s, and a witness's pace 2.5. Applying takes 0.7, and the rest is the gate and the wait for a tick. It needs a second level of forwarders |
| 300,000 updates a second in the store | Not worked on: see [the snapshot on disk](the-snapshot-on-disk.md) |

**What comes next,** by gain: a batch as a file at every stage, applied as a merge by ranges of paths, which also lets all cores apply it; the gate's verdict kept across a fail-over; and dealing before the batch is applied, which took about 85 s at 6 million.
