# One pass over a version

**Problem.** A first load of a million signed delegations took 11 to 18 times as long as a Knot secondary's, and a takedown waited behind a re-signing for over twice as long as at Knot.

## Where the time went

One run of `halden-lab race --delegations 1000000 --nsec3` at 778bb433, with timers around each stage. Three replicas, four witnesses, the resolver and both Knots shared ten cores of a busy Xeon (Sapphire Rapids).
The zone has 1.6 million names and 1.2 million signatures. Its first batch takes 264 MB, and a re-signing's 150 MB. Cells are wall / CPU seconds of one process.

| stage | first load | re-signing | the limit for a load, CPU s | what it waited for |
| --- | --: | --: | --: | --- |
| transfer and parse | 7.8 / 10.7 | 5.1 / 6.1 | 2.7 | one core; the leader also waited 7 s for the other transfers |
| follower: trie, apex, trim | 9.2 / 16 | 10.3 / 22 | 1.7 | one core |
| encode, hash, store | 7.6 / 17 | 6.8 / 12 | 0.4 | one core; the batch is applied as it is stored |
| gate: weigh, trie | 4.4 / 5.3 | 10.6 / 14 | 1.5 | one core |
| gate: policy | 27.0 / 60 | 3.9 / 27 | 0.6 | one core. For 20 s a first zone's apex counted as a new cut |
| gate: DNSSEC | 7.1 / 60 | 7.6 / 56 | 5.5 | the cores |
| **stream, beside the gate** | **55.5** | **34.8** | 2.0 | four fixed caps |
| a witness applies and stores | 4.5 / 4.1 | 6.7 / 6.0 | 1.5 | one core |
| tick, and the resolver's fetch | 6.0 / 3.1 | 4.2 / 1.4 | 0.5 | the tick, and memory |
| resolver: trie | 4.5 / 3.8 | 7.2 / 5.8 | 1.5 | one core |
| resolver: form, DNSSEC, shape | 17.7 / 72 | 28.3 / 72 | 6.1 | the cores, which the standbys' own check of DNSSEC took too: 59 and 66 s each |
| **total** (Knot) | **120** (10.4) | **141** (50.4, of which the signer takes 38) | | |

The limits are counted from these costs on one core: SHA-256 at 1.5 GB/s, 1 µs a name for its path, its hashes and its form, 3.2 µs for a signature with AVX-512 IFMA, and 5 µs a packet. The transfer's is the time of an AXFR that is thrown away.
Only the transfer and the stream cannot be spread over cores. So with 32 cores and a wait of half a tick the limit is about **7 s**, if no stage overlaps another.

Nearly all of the wall time was spent on one core or under a cap. The CPU went into signatures, and into reading the zone again: the leader read it eleven times, at 2.5 s or more each.
