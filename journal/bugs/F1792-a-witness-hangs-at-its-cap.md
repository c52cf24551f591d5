# F1792: a witness that lacks the memory for a batch hangs

**How it showed.** [On separate machines](../on-separate-machines.md#with-a-true-cap-and-beyond-the-first-limit), witnesses that were capped at 1 GiB, with no swap, hung while they took the first zone: one of 20 with 850,000 signed names, and the one that was tried with 2 and with 6 million. The system did not kill them.

**Cause.** A witness holds a batch whole, with its symbols and what applying it makes. That is three to five times its size.

**Weighed.** [Collecting sooner](../six-million-names.md#what-each-change-gained) saves 5%. The batch would have to be a file at every stage, which is not built.

**Tests.** `a-witness-holds-a-batch-whole` in `review/findings/` is expected to fail. [The race against Knot](../../lab/README.md#the-race-against-knot) prints each node's peak.

**Still open.** All of it.
