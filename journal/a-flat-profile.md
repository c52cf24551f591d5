# A flat profile

## The problem

`harder/busy` saturated 32 cores. Apart from sending fewer packets, we wanted a quarter off a witness and the emulator together. **We got about a tenth off a witness,
and nothing off the emulator.**

Our first profile, of 2,000 witnesses, put 6% in page faults, and we suspected memory that is given back and touched again. It was the heap's first growth. Twenty
seconds into a small run, page faults were 1%.

Every pair below ran side by side on four cores of a machine that was busy with other work. One program took from 9.9 to 11.7 ms in different runs, so only the two halves
of a pair can be compared. Runs in which ticks were late for want of cores or of the disk are left out. Most runs kept their folders in memory, for that reason.

## What we kept

**Symbols gather for 40 ms instead of 20.** A log of one witness's reads showed about 33 a second, most of them for three symbols or so. With 60 ms it took 13.15 ms instead of
13.97, so a wake-up costs some 40 µs with all that is cold after it. Two hops of 60 ms would take nearly all of the 150 that the last segment has to spare, so we chose 40.
A longer pause might overflow a small buffer when a batch begins. With Linux's default of 208 KiB, `bursts` among 128 lost no packet that way.

**Garbage starts a collection at most every 5 s.** A busy witness makes a fifth of its heap in a second, so it collected at every look. Marking fell from 10.6% of it to 5.8%, for 4 MiB.
A quiet witness never collected that often.

| before, after | ms of CPU a statement | MiB | median wait, ms | changes at p99, ms |
| --- | --- | --- | --- | --- |
| `busy`, 64 witnesses | 11.24, 10.27 | 19.6, 23.4 | 314, 340 | 1,766, 1,773 |
| `busy`, 64 | 12.77, 11.67 | 19.4, 23.6 | 375, 357 | 2,004, 1,992 |
| `busy`, 80 | 11.50, 10.17 | 19.7, 22.9 | 372, 401 | 2,278, 2,323 |
| `bursts`, 96 | 7.07, 6.53 | 12.5, 12.5 | 258, 272 | 1,740, 1,716 |
| `bursts`, 96 | 7.38, 6.82 | 12.5, 12.3 | 275, 276 | 1,699, 1,713 |
| `steady`, 128 | 4.30, 4.28 | 8.3, 8.3 | 289, 313 | 1,674, 1,705 |

The longer pause may add 10 ms to the median wait. We cannot tell, since the pair of `steady`, which has no large segments, differs by more.

**The signing record grows in steps of 256 KB.** No profile showed this one, for it is not CPU. A log's file doubled when it was full, by up to 2 MB of blank sectors, and the piece
waited for that write. All witnesses hold the same votes, so they did it for the same statement. Our disk writes 1 MB to each of 400 files in 0.22 s, which makes 2.3 s for the largest step
among 2,000. The record also settled at exactly 2 MB on all that had not done so sooner. Now each draws that size, from 0.5 to 1.5 MB.

Among 48 witnesses for 55 s, the mean witness wrote 463 KiB in its worst second instead of 912, and 13.5 MiB in all instead of 16.0. We did not time it with 2,000. It matters only where witnesses share a disk.

## What we did not keep

| | without, with | |
| --- | --- | --- |
| reading 32 paths of the trie together, so that their waits for memory overlap | 3 and 7% off applying, in two profiles | 1% of a witness, for 45 lines |
| huge pages for the heap | 14.39, 13.88; 11.12, 11.03 | too little, as [before](the-snapshot-trie.md) |
| huge pages for the program's text, in `steady` | 3.26, 3.22 | the kernel had given it five of six by itself |
| profile-guided optimization | 11.24, 12.50 | worse, in one run. We guess that larger code is colder code |
| 3 recent snapshots instead of 12, to see what making old ones again on demand could save | 10.83, 10.71 | 3.6 MiB, but hardly any CPU |
| edited runs of 1,024 bytes instead of 640 | 10.92, 10.91 | |
| gnark-crypto's pairing after blst's hash, in `steady` | 4.26, 4.23; 4.53, 4.54 | it is 15% faster in a warm benchmark |
| lines of the generator that are worked out once | 0.82, 0.80 ms a pairing | the two loops no longer share their squarings |

By the profile, these are each under 1.5%, and we did not write them: one `sendmmsg` for a group, one lookup instead of three for a packet's peer, fewer allocations in decoding, and one
digest of the changes instead of three. The emulator is still nearly all kernel.

## What is left

| share of a busy witness among 160 | % |
| --- | --- |
| applying the changes | 21 |
| BLS | about 18 |
| taking packets in | 12 |
| decoding blocks, and checking symbols | 8 |
| sending | 7 |
| collecting garbage | 7 |
| the scheduler and the monitor thread | 6 |

In `steady`, BLS is nearly half of a witness, and most of that is the one pairing that checks a certificate.
