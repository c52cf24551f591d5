# A zone in files, and the registry's aims

**The problem.** With [six million names](six-million-names.md) a replica peaked at 8,196 MiB, a witness at 4,156 and a resolver at 2,251. The aims are 2,048, 512 and 512. A witness at its cap hung ([F1792](bugs/F1792-a-witness-hangs-at-its-cap.md)).

Every figure is one run unless it says otherwise. All processes of a run, Knot too, shared six cores of an AMD EPYC, at times with builds, tests and another run. So the times are upper bounds, and the memory is the result.

## Where the copies were

By heap profiles at each new peak, and by reading the code. The sizes are for 6 million names, whose batch has 1.59 GB.

| node | what it held | now |
| --- | --- | --- |
| witness | the batch | in a file |
| | its symbols, for repairs: about as much again | in files, once a block is whole |
| all | the batch's steps, a sorted copy and a table: 470 MB by arithmetic | counted first, and sorted in place: 154 |
| replica | the transfer as edits, twice, and their steps | in files, by the first byte of the path, and applied 8 MB at a time |
| | the primary's zone, as a trie; again for each comparison | in scratch pages |
| | an IXFR's records, and the change that they make | in files, and applied 64 MB at a time |
| | the version as a list of edits, which also kept every page that it was read from | never made: it is encoded by subtrees |
| | the batch, and a copy for each reading of the ledger | in files |
| resolver | the batch, twice for a while | in files |
| | 256 MiB of garbage beside 320 of DNSSEC indexes | 48 |

## A slice that is a file

A batch is a `[]byte` in the stream, the fetcher, the ledger, the gate and the client, and parts of it live on in prepared snapshots and in HTTP answers. We weighed three ways.

- **A reader in place of the slice** is the clean one. It would change all of those, and give every use an error to handle.
- **A plain `mmap`** needs somebody to know when the last part has gone. Go's collector cannot see such memory, and a mistake would be a crash or another file's bytes.
- **A file mapped over an object of Go's heap** was built, as `internal/bulk`. Every slice keeps the object, and its finalizer puts plain pages back before Go uses them again. It relies on a collector that moves nothing.

The files have no name, so a crash leaves nothing. Their blocks are taken at once, so no write finds the disk full. They take at most half of the free room; beyond that, and off Linux, the memory is plain as before.
They are written out 4 MiB at a time, so that a vote's sync does not queue behind them. Go counts them as live, so the collector is paced without them, and `GOMEMLIMIT` no longer suits a node.

**The disk is not believed.** Small pieces have a CRC, and scratch pages their hashes. A witness and a replica hash a batch again after they have applied it, and stop if it has changed. A resolver checks the root anyway.
Not covered: the gate's own reading, and the few edits that are applied again when a prepared batch moves to a later tip. There the file is trusted as swap would be.

**The simulator** names no folder, and its nodes share their symbols. It sends what it sent. An archive names no folder yet either.

**A wrong guess.** The first try on a machine of 512 MiB ended with "out of memory", with 124 MiB in use. Linux refuses one request for more addresses than the machine has memory, though none would be touched. A control group would not have shown that. The heap is now widened by 32 MiB at a time first.

## Memory, measured

**Own** memory is `RssAnon`, sampled 5 to 20 times a second. **Resident** also counts the files' pages while they are mapped, which the system takes back when it is short. Before, the two were the same but for the program.

| peak MiB of a replica / witness / resolver | before | own | resident |
| --- | --- | --- | --- |
| 500,000, NSEC3, the whole race | 939 / 447 / 530 | 400 / 174 / 202 | 608 / 321 / 314 |
| 2 million, NSEC, the whole race, the witness capped | | 348 / 176 / 196 | 922 / - / 634 |
| 6 million, NSEC3, the first load | 8,196 / 4,156 / 2,251 | 1,333 / 350 / 775 | 2,562 / 1,703 / 1,310 |
| a new resolver with less garbage fetches and checks that zone | | 450 | 473 |
| 6 million, the re-signing, with that resolver | not run | 1,312 / 284 / 547 | no new peak / no new peak / 1,301 |

Only the resolver's garbage was measured by itself: settled, it has 352 MiB in place of 559. The larger runs had one replica, one witness and no secondary, by changes to the race that are not committed, and did not compare the records with Knot's.

**The price.** With 500,000 names the first load took 71 s in place of 59, and a replica 70 s of CPU in place of 54. It now hashes the primary's zone at each reading, and the longer load also took in a comparison. The re-signing took 78 s in place of 74, with the same CPU.
The files take room on the disk for a while: up to twice the zone on a witness, and three times on a replica.

**Under a cap.** The witness of the second row was the log's only one, on an emulated machine (`qemu-system-x86_64 -accel tcg -m 512`) with 469 MiB for everything, its cache included, and no swap. It was sampled every 5 s.
It took a first batch of 570 MB and a re-signing of 369 MB. The emulated core is slow, so those took 447 and 568 s, and two statements were up to 2.9 s apart. No replica or resolver was tried under a cap, nor 6 million names.

## The store

`go test -run - -bench Registry -cpu 1 ./internal/store/pages -names N`. Beside it is `mpt` of torchwood v0.11.0, which is released with its files left out of the build; without that mark a copy compiles with Go 1.26.
It got 32 bytes of key, the hash of 300 bytes as the value, and a `Snap` after each list. So it stores no records, and keeps no older version.

| updates a second, in lists of 60 / 3,000 / 50,000 | 1 million | 6 million | loading 6 million, s |
| --- | --- | --- | --: |
| ours, in memory | 66,000 / 100,000 / 134,000 | 55,000 / 84,000 / 102,000 | 14 |
| `mpt`, in memory | 100,000 / 90,000 / 140,000 | 68,000 / 48,000 / 61,000 | 35 |
| an earlier run of that | 91,000 / 101,000 / 129,000 | 53,000 / 42,000 / 46,000 | 41 |
| ours, on disk | 19,000 / 21,000 / 46,000 | 13,000 / 20,000 / 31,000 | 11 |
| `mpt`, on disk | 41,000 / 38,000 / 42,000; earlier 39,000 / 42,000 / 43,000 | 24,000 / 21,000 / 21,000 | 152 |

Ours loads in order of path, and `mpt` was loaded in no order. [Growth to 20 million](playing-the-target.md#the-store-up-to-20-million-names) was measured before, and the pages have not changed.

**The profile,** for lists of 3,000 among 2 million names, has 41 µs of CPU an update, and 5 more in the collector. Reading pages takes 21, of which 6 are system calls and 15 are decoding and hashing. Saving takes 13. SHA-256 is 11 of it all.

**The roofline.** The aim allows 3.3 µs. The hashes that any such trie needs are about 30 blocks, or 1 µs, if all inner hashes are in memory. Those alone take 470 MB at 6 million names, so that store breaks the aim for memory.
A store on disk pays 8.6 µs here for its system calls alone, which with those hashes is **about 100,000 a second.** We are at a fifth of that. We tried the largest parts, three runs each in turn:

| lists of 3,000 among 2 million | updates a second | |
| --- | --- | --- |
| as it is | 21,600, 23,700, 25,200 | |
| a run trusted by a CRC, and not hashed | 25,000, 22,300, 21,900 | no gain that shows, and a weaker check |
| runs of 1 KiB in place of 2 | 23,800, 23,800, 24,500 | no gain that shows |
| 16 levels kept in memory in place of 12 | 21,600, 21,700, 22,800 | none: each save starts anew |
| no asking ahead | 26,600, 30,500, 23,100 | but [nearly four times slower](the-snapshot-on-disk.md#each-parts-own-gain) if the files are not cached, as on a witness |
| neither hashing a run nor asking ahead | 30,900, 27,300, 27,500 | a fifth, for both losses |

None was kept. The target's rush of 1,000 changes a second takes 5% of a core.

## Every aim

Figures marked † are from [six million names](six-million-names.md), [the race](the-race-against-knot.md) and [playing the target](playing-the-target.md), and were not measured again. Those marked ‡ are from [later runs](the-slow-changes-of-a-large-zone.md).

| aim, at 6 million | measured | roofline | verdict, and the cause of a miss |
| --- | --- | --- | --- |
| a version at most 3 s after a Knot secondary | each of 14 serials at least 1.8 s before it‡; 0.16 s after it at p99 with 2 million† | a tick | **met.** Knot itself takes 8 to 10 s a version, and sends no NOTIFY while further updates wait |
| an update costs at most twice what it does at 100,000 | a replica 1.5 times, a witness and a resolver 1.7‡ | the trie's depth: 1.3 times | **met,** though Knot makes fewer versions of the larger zone |
| also after a fail-over or a restart | a fail-over holds a change for 0.7 s, at 2 million‡. After all replicas restart, none is taken for 13 to 23 s, at 850,000 on shared cores‡ | reading 320 MiB of indexes: under 1 s | met for a fail-over. **Missed after a restart:** a replica or resolver makes its DNSSEC indexes from the whole zone. A replica now mostly skips the signatures |
| a witness in 512 MiB | 350 of its own | the steps and loose pages: 210 | **met;** under a cap only at 2 million |
| a replica in 2 GiB | 1,333, and 1,192‡ | the indexes and three lists of steps: 760 | **met** behind a primary, with no cap tried. **Missed** through `halden submit --zone`, whose body is still parsed whole |
| a resolver in 512 MiB | 465 in the first load, 505 in a re-signing‡ | the indexes, steps and loose pages: about 500 | **met** in one run, with nothing to spare and no cap tried |
| the first load in twice its roofline | 608 s, and 497† | 193 s† | **missed: 2.6 to 3.2 times.** The stages follow one another: the transfer 43, making the change 78, the stream and the gate 315, the resolver 171 |
| a re-signing likewise | 501 s from Knot's NOTIFY, after 287 of Knot's own. One statement of 903 MB | 903 MB at 50 Mbit/s: 144 s, less what packing saves; and 28 for signatures | **missed: at least 2.9 times,** for the same reason: the transfer 31, making the change 82, the stream and the gate 240, the resolver 147 |
| no late tick meanwhile | statements at most 1.21 s apart in two loads and a re-signing‡ | 1 s | **met,** with one witness. It was 2.8 and 3.4 s when other work stalled that witness's disk |
| 10 MB to 2,000 witnesses in 3 s | 9.3 s‡, and earlier 8.4†, simulated | 2.5 s at a witness's pace | **missed.** The leader deals a copy to each of 16 groups, on one thread. It needs a second level of forwarders |
| other changes within 3 s meanwhile | 6.0 s at p99 while the batch waits‡, simulated | the batch's own time | **missed** for the 3% that edit a name of the batch, and so must follow it. The rest took at most 2.5 s |
| a witness signs 3 s after a restart, or a minute away | 1.0 and 2.2 s at the median, 3.8 and 5.1 at worst† | half a second of the link, and a tick | met at the median, **missed** at worst: it applies the minute's changes on one core |
| a wiped one fetches at half its link | three quarters† | | met |
| F83, F90 and F91 end | all open† | | **missed:** no window for a witness's own link, and too few cores |
| 300,000 updates a second | 13,000 to 31,000; `mpt` 21,000 to 24,000 | 100,000 on disk | **missed,** and beyond the roofline: see above |
| `tld`: a p99 of 1 s, and 2 s at worst | 739 and 1,274 ms† | 255 | met, simulated |
| `tld`: changes within 3 s | 4.4 s† simulated. With real processes 3.5 s at 850,000, and 2.2 at 2 million with one near witness‡ | 4.2 for a change that builds on another | **missed:** such a change takes two confirmations. The 34 s [on machines](on-separate-machines.md#six-million) came before the fix of [F1850](bugs/F1850-each-signed-change-walked-all-recent-ones.md), and were not measured again |
| `resign` out in 7 minutes | 240 s after its submission, with one witness and no fault. With 2,000 simulated, 62 s for 500,000 names and no late tick‡ | 172 s | **missed, by extrapolation:** about 600 s. The leader deals 21 times the batch, on one thread |
| `eviction` resumes in 10 s | 1.4 s† | | met |

**What comes next,** by gain: dealing a batch while it is still being made, and a resolver that checks signatures as the batch arrives; the DNSSEC indexes on disk; and a body that the write API does not parse whole.
