# F2517: in an unsigned or opt-out zone, a light resolver has no NXDOMAIN and no wildcards

**Found by** the light resolver's author, in comparing it with stock servers. It is row D391 of the independent check.

**How it shows.** An absent name gets NODATA, and a name under a wildcard gets SERVFAIL.

**Cause.** The trie is in the order of hashes, so only all of it shows that a name has nothing below it. [Two zones show](../answers-from-proofs.md#what-cannot-be-proved) that nothing else in a snapshot does.

**Tried,** with no change of format: [the resolver reads the zone once](../a-light-resolver-that-reads-the-zone.patch), keeps a Bloom filter of 2 MiB of the names that have others below them, and follows the log. With an unsigned zone of a million delegations:

| | as it is | with the filter |
| --- | --- | --- |
| an absent name, and a wildcard | NODATA, SERVFAIL | right, once the zone is read: 1.3 s on loopback |
| an absent name that has had one below it since the start | NODATA | NODATA |
| bytes read at a start | 31 KB | 70 MB |
| memory, before and after one change of 200,000 records | 27 and 27 MiB | 34 and **68** MiB |

So it passed the 48 MiB, took the traffic of a whole copy, failed `TestALightAnswerTakesOneRequest`, and was still wrong at times. A client that reads a payload in pieces might mend the first of these; that was not built. Opt-out was not played, and needs one more record in each proof.

**Still open.** The exact fix is a second root in each statement, of the names that have others below them, which witnesses check. Today's readers refuse a statement with another line, so all of them would have to upgrade before any log could use it. It was not built.

**Test.** `TestBugAnUnsignedZoneHasNoNXDOMAINAndNoWildcards` is expected to fail.
