# F1792: a witness that lacks the memory for a batch hangs

**How it showed.** [On separate machines](../on-separate-machines.md#with-a-true-cap-and-beyond-the-first-limit), witnesses that were capped at 1 GiB, with no swap, hung while they took the first zone: one of 20 with 850,000 signed names, and the one that was tried with 2 and with 6 million. The system did not kill them.

**Cause.** A witness held a batch whole, with its symbols and what applying it makes. That was three to five times its size.

**Weighed.** [Collecting sooner](../six-million-names.md#what-each-change-gained) saves 5%. Lower bounds for files and for loose pages, 8 MiB each, were built in a copy. With 250,000 signed names, in one run each, the peak fell from 269 MiB to 239, and without mapped files from 178 to 148. The test asks for 160, so they were not kept.

**Partly fixed.** A batch of over 64 MiB and its symbols are [in files](../a-zone-in-files.md). A witness on a machine of 512 MiB took 570 MB, and one without a cap took 6 million names in 350 MiB of its own.

**A further attempt** lowered three bounds: [the patch](../lower-bounds-for-a-batch.patch). These are the peaks of two witnesses with a first zone of 250,000 signed names, in one run each.

| MiB | own | resident |
| --- | --: | --: |
| as it is | 128 | 219 |
| files from 8 MiB on | 118 | 209 |
| 12 MiB of garbage in place of 96 | 110 | 202 |
| that, and pages written from 8 MiB on in place of 64 | 93 | 183 |
| all three | 72 | 164 |

The test asks for 160, and the 16 bytes for each name would stay. It was not kept: its cost to a busy replica or resolver, which share two of those bounds, was not measured.

**Tests.** `a-witness-holds-a-batch-whole` in `checker/findings/` is expected to fail: its witnesses peak at 234 to 270 MiB. `TestStowedSymbolsStillRepairANeighbour` and the tests of `internal/bulk` hold what is fixed. [The race against Knot](../../lab/README.md#the-race-against-knot) prints each node's peak.

**In 0.8.0** that script's peak was 279 MiB, beside 231 and 233 with 0.7.1, and 429 and 440 during two runs of all tests. The rise has not been traced, and 0.7.1 was not measured under that load.
The peak depends on the machine, so the mark allows anything under 1,000 MiB.

**Less garbage, and pages from the start.** A witness now allows 24 MiB of garbage while a batch is in files, and writes the pages of a whole zone as soon as it is large. The script's peak fell from 248 MiB to 193, in one run each on a busy machine.
To put the blocks in place from 8 MiB on gave 190, and was not kept: eight segments could then each take their whole memory. With six million names a witness's own peak was 366 MiB before this change.

**Blocks in place sooner, only for a batch that goes into a file** ([the patch](../blocks-in-place-sooner.patch)). A witness's own memory while the batch arrived fell from 104 MiB to 38, in one run each. But it still took 81 to apply the batch, beside up to 95 of mapped files.
The peak went from 194 to 177. It was not kept: the bug stays, and the cache would first have to count such a segment at its whole size.

**Still open.** A witness still needs more for a batch than the 160 MiB in which it fetches a snapshot: the first 64 MiB that arrive, the shards that wait for their turn, and its garbage. The script also counts the pages of the batch's file, which the system can take back.
None of that grows with the zone any more, since [the plan of a long batch is in bundles](../one-layout.md): with six million names a witness's own peak was 153 MiB. That was not run under a cap. Off Linux, or without room on the disk, it holds the batch in memory as before.
