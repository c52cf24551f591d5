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
