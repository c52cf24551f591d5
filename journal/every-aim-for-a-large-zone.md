# Every aim for a large zone

**Problem.** [One layout](one-layout.md) left half of the aims for a registry's zone unmeasured, and its figures for six million names came from a busy machine.

## How it was measured

The races are of 8f2348b7 with NSEC3, unless a row names a fix. Every race that ended had the same records on both sides after each phase. No two statements were over 1.5 s apart, except with an emulated witness.

- **Quiet** is an AMD EPYC of 32 cores without AVX-512 IFMA. During the races of six and twelve million, a simulation had four threads beside them, at the lowest priority.
- **Busy** is a Xeon of 32 cores with IFMA and a load average of 150 to 670. Each process had `GOMAXPROCS=6`.
- **50 Mbit/s** is one HTB class each on loopback, with an MTU of 1,500, for what reaches the Knot secondary, each witness and the resolver. The replicas' links to the primary and to each other had no limit.

```
halden-lab race --delegations 1000000 --nsec3 --duration 15s --out out/race
halden-lab race --delegations 6000000 --nsec3 --replicas 1 --witnesses 1 --believe-ixfr --skip re-signing --out out/six
```

## The aims

Ratios are to the Knot secondary of the same run. Every run is given.

| | aim | measured | | the cause of a miss |
| --- | --- | --- | --- | --- |
| a first load of a million, quiet | 2 | 3.1, 3.0, 3.0: 25.7, 22.1 and 19.6 s. Release 0.7.1, alternately: 15.0, 15.1, 15.6, or 102, 107 and 100 s | **missed** | Three stages follow one another, and [the stream's is 11 s](#where-the-time-goes). The other two take 1.3 times Knot's time |
| of six million, with one replica and one witness, quiet | 1 | 4.3: 298 s against 70. It was not raced again with [F3891](bugs/F3891-a-lost-block-cost-the-whole-batch.md) fixed | **missed** | The stream took 222 s, [most likely through F3891](#the-stream). The other two stages take 76, which is already over Knot's time |
| of a million at 50 Mbit/s, busy | 0.5 | 3.2, 3.1, 3.2. With [F3890](bugs/F3890-a-resolver-gave-up-a-long-download.md) fixed, 2.1, 2.2, 2.3: 159, 155 and 159 s | **missed** | [The zone crosses two links in turn](#at-50-mbits), with 228 and 286 MB. Knot's crosses one, with 289. That alone is 1.8 |
| an update's lag at a million, p50, quiet | one AXFR and 1 s | 2.4, 2.7 and 2.4 s, where an AXFR took 2.3. At p99 it was 3.2, 3.2 and 4.0 | met | |
| the primary serves one AXFR for a version | | [one](a-version-is-checked-by-a-sum.md). For a first load it serves three, side by side | met for updates | One for a first load [was not built](one-layout.md#what-was-weighed-and-not-built) |
| with `believe_ixfr` at six million, p99, quiet | 1 s | 1.1 s ahead of Knot. But the signer made only six versions of the 1,500 updates, and an update took 26 s in all | met, in one run | |
| a takedown behind a re-signing of a million, quiet | 1.3 | 1.27, 1.25, 1.28: 49, 48 and 50 s. Six million were not raced | met at a million | |
| a replica's CPU for a load, quiet | 2 | 8.9, 9.3, 10.3, and 8.1 at six million. Release 0.7.1: 30, 27, 29 | **missed** | [Checks that Knot does not make](#the-leaders-cpu) are 43% of it, and the stream 16% |
| the bytes that it writes, over the zone's | 2 | 3.1, at one and at six million | **missed** | One copy each: the sorted transfer, the batch and the pages |
| a batch of 10 MB, simulated | 3 s | 5.2 s, and no late tick | **missed** | [Its stages](a-stream-that-fills-its-links.md#a-batch) take 3.6 s at the least while they follow one another |
| `target/tld`, simulated whole: a change's p99 | 3 s | 4.0 s, with 2,000 witnesses and six million delegations. The worst tick took 1.3 s | **missed** | 47% of the changes waited for one on which they build, and [each link of such a chain takes two ticks](a-stream-that-fills-its-links.md#a-signed-zone) |
| `target/resign`, simulated | 180 s | Not published within 470 s, with six million delegations and 20 witnesses. Two million took 109 s | **missed** | [The check of the signatures](#a-re-signing-simulated), which the new leader makes again |
| no late tick meanwhile | none | None in `target/tld`. None in `target/resign` at six million, but [55 at two million](#a-re-signing-simulated), through a wrong price in the simulator | | |
| work outlasts the leader | | The witnesses' blocks do, and so do [a replica's indexes](saved-indexes.md). The check of a batch does not | **partly** | A batch that is not queued ends with its leader |
| a witness under 512 MiB | under a cap | 159 MiB of its own at six million, without a cap. On [a machine of 512 MiB](#a-witness-on-512-mib) it took three million | met at three million | |
| a replica under 2 GiB | under a cap | 1,049 MiB of its own at six million, without a cap | **not run under a cap** | We had no control group to cap it with. `RLIMIT_DATA` will not do: it counts the addresses of mapped files, and ended the replica |
| growth | no faster than the zone, to 18 million | [Time grows no faster up to twelve million](#as-the-zone-grows), and memory up to six | **not shown beyond** | The machine's time ran out. Twelve million took 29 GB of the disk |

## Where the time goes

These are seconds of first loads on the quiet machine, from the nodes' logs, one run each. The limits are those of [one pass](one-pass-over-a-version.md#where-the-time-went), for a million with 32 cores.

| stage | a million | the limit | six million | twelve million | what it waits for |
| --- | --: | --: | --: | --: | --- |
| transfer, sorting and encoding | 4.9 | 2.8 | 39 | 64 | the AXFR, on one core: 2.3, 19 and 31 s |
| the stream with the gate beside it, the witnesses' trie, and the tick | 11.0 | 3.5 | 222 | 389 | [the pace](#the-stream) |
| the resolver's download, trie and check | 3.7 | 0.5 | 37 | cut short | its cores: 39 s of CPU for a million |
| **in all** | **19.6** | **7** | **298** | | |
| the Knot secondary | 6.6 | | 70 | | |

### The stream

We traced the pace once a second in loads of two million with one replica. Four ran at once on the quiet machine, with eight cores each.

| witnesses | the leader keeps symbols for | the second stage, s | the pace |
| --: | --- | --: | --- |
| 1 | 1.2 s | 79 | up to 52 MiB/s, and then 6 for good. The witness then fetched the whole batch again, for 49 s |
| 1 | 12 s | 25 | up to 58 MiB/s |
| 4 | 1.2 s | 35 | mostly 10 to 35 MiB/s |
| 4 | 12 s | 37 | the same |

The first row is [F3891](bugs/F3891-a-lost-block-cost-the-whole-batch.md), which is now fixed, though not by keeping symbols longer. The fix's own gain has not been timed. At six million the witness wrote one copy more than it should, so we infer that this run met it too.
With four witnesses, one of them lagged by over 60 ms in every second, which is when the pace falls. So there the witnesses' threads are the bound.

### At 50 Mbit/s

| stage, with F3890 fixed | s | MB on the link | the link's least time, s |
| --- | --- | --: | --: |
| transfer, sorting and encoding | 26, 24, 33 | | |
| the stream, until the statement | 71, 67, 68 | 228 | 36 |
| the resolver's download and check | 62, 63, 58 | 286 to 290 | 46 |
| the Knot secondary | 77, 69, 70 | 289 | 46 |

The batch has 264 MB, and packs to about 143. Parity, proofs and headers add 60% to that. The resolver's download is not packed at all, and cannot begin before the statement.
So the aim of 0.5 needed the packed bytes alone to cross one link. With the resolver's download packed and overlapped, the ratio would still be 0.8.

### The leader's CPU

This is one profile of a load of a million on the busy machine, with three replicas and four witnesses. The standbys took 32 and 33 s, and the Knot secondary 12.

| | s |
| --- | --: |
| reading the transfer, the follower's trie, and encoding | 10.5 |
| the gate's pass: reading the pages, and the policy | 8.3 |
| the same: DNSSEC, but for the signatures | 8.2 |
| the signatures, with IFMA | 7.9 |
| coding and sending the stream | 8.9 |
| applying the batch, and storing it | 4.4 |
| the collector | 3.8 |
| the rest | 4.6 |
| **in all** | **56.5** |

No part is over a fifth, and the first alone nearly equals Knot's whole load. So no one cut comes near twice Knot's CPU.

### A witness on 512 MiB

The race's only witness ran in QEMU, with 512 MiB, no swap and four emulated cores. Three million delegations are a batch of about 790 MB. The witness took and signed it, and the resolver served Knot's records.
In samples ten seconds apart, the guest had at most 103 MiB of its own pages, and at least 328 MiB available. It waited for memory for at most 1.5% of the time.

Emulation on the busy machine made the load take 37 minutes, with stalls of up to 10 s and 53 s between two statements. So the run shows only that the memory suffices.
[F1792](bugs/F1792-a-witness-hangs-at-its-cap.md) stays open: its test asks for 160 MiB with the files' pages, and what is left is three fixed buffers and no one fault.

### As the zone grows

| for each million, quiet | a million | six million | twelve million |
| --- | --: | --: | --: |
| until the batch is ready, s | 4.9 | 6.5 | 5.3 |
| from then until it is published, s | 11 | 37 | 32 |
| the Knot secondary, s | 6.6 | 11.6 | |
| CPU of the leader; a witness; the resolver, s | 69; 11; 39 | 97; 22; 65 | |
| their peaks without files, MiB, for the whole zone | 431; 118; 206 | 1,049; 159; 481 | |

A million had three replicas and four witnesses, and the larger zones one of each, without F3891's fix. So only the last two columns are alike.
The race of twelve million was stopped while the resolver checked the zone. It gave no figures for memory, and its records were not compared.

### A re-signing, simulated

With 2,000 witnesses and six million delegations, the simulation would take about twelve hours, by its 20 µs for each packet. So these runs have 20 witnesses. In the smaller ones the leader dies earlier, in proportion.

| delegations | build | published after, s | late ticks |
| --- | --- | --: | --: |
| 600,000 | 8f2348b7 | 34 | 0 |
| two million | with F3891's fix | 109 | **55** |
| two million | the same, with the watch charged as below | 109 | 0 |
| six million | 8f2348b7 | **not within 470** | 0 |

The simulator charges 28 s for each million delegations that a replica's three cores check. So six million take 170 s, and the leader dies after 110 of them. The aim cannot be met until a check outlasts its leader, or is cheaper.
The prices are older than the one pass: they come to 85 s of CPU for a million, where the profile above has 24.

**The run of six million failed, and we do not know all of why.** The smaller ones point to 330 s. From 350 s on the leader queued changes behind the batch, and the check reported each as taken and not published. F3891 would fit that, and [a run to scale has since shown it](bugs/F5538-a-re-signing-holds-up-urgent-changes.md).
A second run, with that fix, ran out of memory. So this scenario has never been seen to finish at its size.

**The 55 late ticks were changes that waited 57 s.** Statements were stamped and certified each second meanwhile. The leader's thread was busy for 210 ms as it published the batch, a standby began to take over, and the leader began a new term.
A new term's gate waits for the replica's watch. The simulator charged the watch a whole check, although the code goes on from the indexes that the gate has just made.
In a copy of the simulator that charged for the difference from those indexes, no tick was late. That correction is not in the repository, since it moves the seeded tests. Had the standby won, its gate would have waited for a real check of the zone.
