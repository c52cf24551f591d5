# An archive is a client

**The problem.** Light resolvers ask for a proof for each name, and caches share few of those. Replicas and witnesses limit their readers, so somebody else must answer.

**The choice.** An archive could have joined the nodes' own protocol, which fills holes and jumps to the head. But that needs a transport key, and a place in the nodes' budgets.
So it reads HTTP as any client does, writes the same ledger, and mounts the same read API. It replays from statement 1, which needs no jump, and checks every change.
The price is a first start that grows with the log: one request for 128 statements, and later one for each certificate. That was not measured on a long log.

Nothing in a certificate shows that it is full, so a server could pass off the first one for it. An archive asks all its servers, and keeps the one with the most signers.

## Lookups a second

The aim was 40,000 on a core, and **at first it was missed.** These are lookups for each second of the archive's CPU, on a million delegations by Zipf's law, with every answer checked.
The two builds ran alternately, on a machine of 32 cores whose load was 35 to 113.

| request | each proved anew | kept while the head lasts |
| --- | --- | --- |
| `/lookup/` | 16,817; 19,207; 20,242 | 18,657; 26,538; 23,696 |
| `/answer/0/` | 10,205; 12,191; 12,623 | 13,066; 17,796; 16,555 |
| `/answer/7/`, with a consistency proof | 5,545; 6,542; 7,262 | 8,363; 10,572; 9,555 |

On four cores, one run gave 66,563 lookups a second, at 21,520 for each second of CPU.

Without the kept proofs a lookup took 55 µs: 18 for the proof, 3 for the excerpt, 7 for the rest of the read API, and 26 in `net/http`, the runtime and the kernel, of which 9 were system calls.
So no work on proofs can reach 25 µs on that machine. A leaner HTTP server might, with the system calls as the limit at about 110,000. It was not tried: waiting and streaming
requests would need a second implementation. A consistency proof reads the ledger's files for each hash, and is the next thing to keep in memory.

## Measured again, with the zone on the disk

The benchmark had three faults. It began while the archive was still indexing its first zone, which was 42% of one profile. Its zone never changed, and all readers had one mark. Now it waits, changes the zone every second, and draws from 600 marks.
The archive changed in three ways:

- **It keeps a zone of up to 256 MiB in memory.** Since the table above, zones of over 32 MiB had moved into pages, and reading those was 28% of an `/answer/`. With this change and the next, `/lookup/` went from 11,884 to 15,291 and `/answer/0/` from 6,501 to 13,454: one run each, on a busy machine and beside the indexing.
- **A name's proof is kept by the zone's root, and a consistency proof by its mark.** Both were kept together by URL, so readers with different marks shared nothing. The consistency proof was 27% of an answer.
- **An excerpt is written in one allocation,** where growing it was 4%.

Three runs on an AMD EPYC, beside another benchmark, for each second of the archive's CPU. The runs of the old code between them passed their time limit, so **no gain was measured cleanly,** together or alone.

| `/lookup/` | `/answer/0/` | with a mark | peak MiB |
| --- | --- | --- | --- |
| 24,691; 23,557; 19,900 | 16,447; 15,373; 13,727 | 13,316; 11,554; 11,581 | 370 to 443 |

**40,000 was still missed.** A profile of `/lookup/` at 45 µs, before the third change:

| | µs |
| --- | --: |
| the kernel: a read, and a write that on loopback also delivers | 8 |
| the rest of `net/http`: parsing, routing, headers, deadlines | 14 |
| the collector and the scheduler | 5 |
| the read API and the excerpt | 8 |
| proofs that were not kept, mostly hashing a run of 2 kB | 10 |

The aim is 25 µs, and the first three rows are 27. So with `net/http` even free proofs miss it. The kernel and the proofs alone would allow 55,000. That takes an HTTP parser of our own facing strangers, to halve the 40 cores that all readers then needed.

## A shortcut past net/http

We had thought that this took a second server. It does not. Between two requests, `net/http` waits in the connection's `Read`, and that can answer a request itself and go on waiting.
Package `shortcut` does so for a GET that has come whole and alone, has only fields from a short list, and gets status 200. Every other byte goes to `net/http`, so refusals, waits and streams have one implementation.
The danger is to take part of a body for a request. So after any request that is not plain, the connection stays with `net/http`. `FuzzShortcut` demands the same bytes back with and without the shortcut: 537,000 scripts had no difference.
Its first run found a fault of the test, in which two of `net/http`'s own time-outs ended at the same instant.

Requests a second by the clock, on an idle AMD EPYC. Each pair of rows ran alternately, and the second pair on a faster machine:

| | `/lookup/` | `/answer/0/` | with a mark | `/lookup/` on 4 cores |
| --- | --- | --- | --- | --- |
| before | 21,964; 22,038; 17,149 | 13,890; 15,951; 12,951 | 11,750; 13,465; 10,949 | 68,388; 74,873; 65,436 |
| with the first three changes below | **38,442**; 40,924; 41,498 | 24,318; 24,353; 25,276 | 23,534; 24,918; 25,741 | 122,428; 116,522; 120,330 |
| before | 23,557; 23,915; 23,074 | 18,073; 17,058; 16,827 | 13,570; 12,900; 14,317 | |
| with all five | 41,915; 41,690; 44,991 | 25,490; 27,634; 28,000 | 26,632; 25,440; 26,129 | |

**With it the aim was met, with no room for a slower machine.** Each change alone was measured on a busy one, in thousands for each second of CPU, alternately with the row above it:

| | `/lookup/` | with a mark | gain |
| --- | --- | --- | --- |
| before | 23.9; 26.3; 26.4; 27.3 | 12.2; 14.6; 12.6; 12.0 | |
| the shortcut | 45.3; 36.7; 39.0; 39.5 | 18.8; 17.0; 21.2; 17.5 | about half |
| no account of the readers' time, and so no lock for it | 40.0; 38.8; 42.9; 42.0 | 21.4; 17.7; 19.7; 18.7 | within the noise. It is for many cores, where it was not measured alone |
| the log's hashes are kept | 40.8; 41.0; 40.0; 37.6 | 26.0; 22.1; 21.8; 24.1 | a fifth, with a mark |
| the same build, later | 41.0; 37.6; 37.0; 41.7; 32.1 | | |
| the body's memory is used again | 42.6; 35.2; 47.2; 41.3; 32.9 | | 5% of the mean, within the noise |
| so is that of the run which a proof hashes | 39.7; 41.8; 48.1; 38.8; 36.3 | | 3%, within the noise |

A profile at 25 µs, before the last two:

| | µs | what could lower it |
| --- | --: | --- |
| the kernel: reads, and a write that on loopback also delivers | 9.5 | io_uring, a little. This row alone allows 105,000 |
| hashing the run of a proof that was not kept | 5.5 | inner hashes in memory, for 64 bytes more a name |
| the rest of those proofs, mostly the way down the trie | 2.7 | |
| the read API and the excerpt | 3.5 | |
| the collector, the scheduler and the shortcut | 3.8 | |

The kernel and the proofs allow 56,000, and we have three quarters of that. The price: an answer that fails, or is over 64 KiB, is worked out twice.
A proxy that adds fields outside the list, or opens a connection for each request, gets the old speed. Replicas and witnesses have no shortcut, since they limit their readers anyway.

## Why the shortcut was not kept

It is a second parser of strangers' requests, and a second copy of two routes and their headers. It rests on when `net/http` happens to read a connection, which no release of Go promises, and a mistake there mixes up readers' answers behind a cache.
For all 40 million readers it would save 13 cores. So it stays in the history, at 5bd9b503, and **the aim of 40,000 is missed** by what `net/http` costs. The kept hashes, and the reuse of a run's memory, stay. Alternately, on an idle machine:

| | `/lookup/` | `/answer/0/` | with a mark |
| --- | --- | --- | --- |
| before | 23,238; 25,503; 19,732 | 17,003; 17,433; 12,443 | 14,128; 14,629; 13,306 |
| with those two | 26,007; 21,293; 24,875 | 18,122; 14,162; 17,118 | 17,190; 14,517; 14,901 |
