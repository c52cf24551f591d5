# F5088: tiny changes to large names take every witness past 512 MiB

**Found by** a model testing the limits, in 0.8.0.

**How it shows.** A token with `--only` gives 1,000 of its names 33 KB each, and then changes an address of each once a second. That is 40 KB a second. Within 35 s the witnesses take over 600 MiB, and the replicas up to 1.5 GiB.

**Cause.** A ledger keeps its recent snapshots. What they take is estimated from the payloads, but a small edit rewrites a name's whole entry, so each kept version is a whole copy of the zone.

**Open, and not shown in CI.** No fix has been tried. The ledger could count the bytes that a statement has really replaced, and bound the kept versions by that.

**Test.** The story `tiny-changes-to-large-names-take-witnesses-past-512-mib`, by hand, since it takes about 7 GB.
