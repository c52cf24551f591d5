# F781: a zone file's RRset with two TTLs was not read as BIND reads it

**How it showed.** A tester of the clients lowered a TTL on the first line of an RRset only, under a `$TTL` of two days. BIND reads both records at the lower one. Halden cosigned one of each, and BIND behind the resolver served both for two days (D102).

**Cause.** Each record got its own TTL.

**Fix** ([`ttl.go`](../../internal/dns/zone/ttl.go)). Records that stand together under one owner get the first TTL of their RRset, and later records inherit that, as in BIND. If an RRset's records stand apart, BIND takes the first TTL or the last, by what is between them. A file in which those differ is refused with its line.

**Cost.** Such a file loaded before. Reading a zone file takes a table of some 30 bytes for each RRset.

**Tests.** `TestAnRRsetOfAZoneFileHasOneTTL`.
