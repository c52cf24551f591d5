# F2071: a resolver kept nine whole zones

**Found by** a model testing the connectors.

**How it showed.** After eight re-signings a zone of 70 MB took 572 MiB of a resolver's disk, of which `du` showed 92. A disk of the documented size was full after five.

**Cause.** The bases for IXFR were bounded only in number, and each held its deleted files open.

**Fix.** A base also goes once later versions have replaced over a quarter of the zone, or 16 MiB if that is more. The one that a DNS server was last sent stays, as before.

**Cost.** A second DNS server that is behind by more than that gets the whole zone. Each version's differences are read once more, up to that limit.

**Test.** `TestBasesAreBoundedByWhatTheyHold`.
