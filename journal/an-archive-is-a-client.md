# An archive is a client

**The problem.** Light resolvers ask for a proof for each name, and caches share few of those. Replicas and witnesses limit their readers, so somebody else must answer.

**The choice.** An archive could have joined the nodes' own protocol, which fills holes and jumps to the head. But that needs a transport key, and a place in the nodes' budgets.
So it reads HTTP as any client does, writes the same ledger, and mounts the same read API. It replays from statement 1, which needs no jump, and checks every change.
The price is a first start that grows with the log: one request for 128 statements, and later one for each certificate. That was not measured on a long log.

Nothing in a certificate shows that it is full, so a server could pass off the first one for it. An archive asks all its servers, and keeps the one with the most signers.

## Lookups a second

The aim was 40,000 on a core, and **it was missed.** These are lookups for each second of the archive's CPU, on a million delegations by Zipf's law, with every answer checked.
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

**40,000 is still missed.** A profile of `/lookup/` at 45 µs, before the third change:

| | µs |
| --- | --: |
| the kernel: a read, and a write that on loopback also delivers | 8 |
| the rest of `net/http`: parsing, routing, headers, deadlines | 14 |
| the collector and the scheduler | 5 |
| the read API and the excerpt | 8 |
| proofs that were not kept, mostly hashing a run of 2 kB | 10 |

The aim is 25 µs, and the first three rows are 27. So with `net/http` even free proofs miss it. The kernel and the proofs alone would allow 55,000. That takes an HTTP parser of our own facing strangers, to halve [the 40 cores](forty-million-resolvers.md#the-sum-again) that all readers need, and we did not build it.
