# The snapshot: a binary trie, stored in runs

Every witness holds the whole zone, and a few recent versions of it, in a process that should take 12 MiB. It applies
changes every second, and loads the zone at every start. Clients need short proofs of presence and absence.

**The hash structure** is a binary trie on SHA-256 of the name, in which a subtree of one name is just that name. Its root
depends on the records alone. Hashing the names costs their order, so there are no range proofs; in return nobody has to
balance anything, and equal parts for a transfer are simply prefixes.

**The memory structure is not the hash structure.** A node for each hash would be about 25,000 objects on the root zone,
by count, which the collector would walk in 2,000 processes. So any subtree of up to 2 KiB is one byte slice without inner
hashes, and an edit hashes that run again. Loading the root zone allocates 1.63 MB in 3,257 objects, for 1.33 MB of names
and records. The plain layout was not built, so there is no measured comparison.

**There is one kind of proof:** the trie with some subtrees hidden. A lookup, a part of a transfer, the evidence of a
hidden change and the file on disk share one encoding and one decoder, and `CheckApply` is `Apply` on such a trie. The
trap is deletion: whether a sibling moves up depends on whether it is a leaf, which its hash does not tell. A checker that
guessed could compute a wrong root, and so frame an honest authority. It refuses instead, and `ProveApply` opens each
sibling one level. `TestProofsThatHideTooMuch` holds this down.

One core of a shared AMD EPYC, one run each (`go test -bench . -cpu 1 ./snapshot ./internal/dns/zone`):

| | |
| --- | --- |
| root zone (7,366 names): one edit | 23 µs |
| a real day's re-signing: 2,802 edits, 821 kB | 14 ms |
| load from bytes, with every hash checked | 11 to 12 ms |
| a proof | 33 µs, 634 bytes on average |
| 500,000 names: 1 / 50 / 3,000 edits | 19 µs / 0.8 ms / 46 ms |

**A wrong guess:** we expected 4 ms for the re-signing and for loading. The profile is flat: SHA-256's compression is a
quarter, and the rest is parsing, copying and the cost of many short hashes. A re-signing touches nearly every run, so it
pays for the whole zone. Keeping each name's key and hash would save some of that for 470 kB more in every witness. It
happens once a day, so we kept the memory.

That table is from before we made `Apply` a third quicker and [took batches off the path of their
statements](a-batch-is-paid-for-before-its-statement.md).

**Runs that change are smaller.** At 50 changes a second, `Apply` was still 18% of what 2,000 witnesses did, and its garbage more.
Smaller runs throughout cost 0.2 to 0.6 MB, and two to four times the objects in every start and every large batch. But changes
come back to the same names. So a list of up to 512 steps leaves runs of up to 640 bytes, and loading and large batches still make
them of 2 KiB. Playing the changes of `bursts`, with 32 snapshots kept (CPU time, the least of three runs on a busy machine):

| edited runs of up to | a second, µs | the three batches, ms | heap at the end, MB | with the 32, MB |
| --- | --- | --- | --- | --- |
| 2,048 bytes | 751 | 32.3 | 1.8 | 7.8 |
| 1,024 | 626 | 34.4 | 2.0 | 6.4 |
| **640** | 551 | 33.9 | 2.4 | 6.2 |
| 384 | 523 | 31.7 | 2.5 | 6.2 |

Our first try let a large batch join the small runs again. It rebuilt them at every level on the way up, and allocated 7.5 MB instead of 2.7.

**We set out to halve `Apply` once more, and got a fifth.** It was 14% of the whole machine while the large batch of `bursts`
was spread, and 5% between batches, where every proposal waits for it. Each run now starts with eight bytes for each entry: its
place, and the first 32 bits of its key. So an edit neither parses its neighbours nor hashes their names, and where 32 bits do
not tell two names apart they are hashed again. That few make the rare path testable: the model's names include two pairs that
collide. The plan of a batch has no pointers and takes 16 bytes a step instead of 56, a leaf is hashed where it lies, and a
branch fits one line of the cache. Both programs in one process, in turn, the first quartile of 90 runs:

| | a second's changes, µs | 137 kB, ms | 409 kB, ms | 956 kB, ms | allocated: a second, kB | 956 kB, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 334 | 4.4 | 8.6 | 12.7 | 108 | 3.1 |
| now | 257 | 3.7 | 7.3 | 10.9 | 85 | 2.5 |

With 30 zones taking turns, so that the caches are cold as in the lab, a second's changes went from 641 to 528 µs. Two fifths of what is
left is SHA-256, of some 40,000 short strings that the format asks for. What we tried beyond that:

- **Walking all the paths ahead, a level at a time,** so that the waits for memory overlap: 632 µs against 644. Not worth 25 lines.
- **Padding the hashes ourselves:** 123 ns a branch against 160, or less than a tenth of the whole. Left, as before.
- **Huge pages for the heap,** given from outside to every other witness of 80: 5 to 7% less processor time in all, for 3.5 MB more each.
- **Hashing sixteen strings at a time** is the only large gain that we can see. It would put assembly of our own into the package that verifiers trust.

**Edits cannot fail,** so that a change can be acknowledged before its place in the log is known. The price is one silent
rule: an edit that would take a name past 65,535 bytes does nothing. Without it, proofs would have no bound.

**Signatures** all have type RRSIG, with different TTLs. So each record has its own TTL, and an edit can select signatures
by the type that they cover: a new DS does not resend the signature of the NSEC beside it.
