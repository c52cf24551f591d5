# F2517: in an unsigned or opt-out zone, a light resolver has no NXDOMAIN and no wildcards

**Found by** the light resolver's author, in comparing it with stock servers. It is row D391 of the independent check.

**How it shows.** An absent name, or one under a wildcard, gets SERVFAIL. Up to 0.7.1 an absent name got NODATA, which was a wrong answer: [it now fails safe](../absent-names-fail-safe.md).

**Cause.** The trie is in the order of hashes, so only all of it shows that a name has nothing below it. [Two zones show](../answers-from-proofs.md#what-cannot-be-proved) that nothing else in a snapshot does.

**Tried,** with no change of format: [the resolver reads the zone once](../a-light-resolver-that-reads-the-zone.patch), keeps a Bloom filter of 2 MiB of the names that have others below them, and follows the log. With an unsigned zone of a million delegations:

| | as it is | with the filter |
| --- | --- | --- |
| an absent name, and a wildcard | NODATA, SERVFAIL | right, once the zone is read: 1.3 s on loopback |
| an absent name that has had one below it since the start | NODATA | NODATA |
| bytes read at a start | 31 KB | 70 MB |
| memory, before and after one change of 200,000 records | 27 and 27 MiB | 34 and **68** MiB |

So it passed the 48 MiB, took the traffic of a whole copy, failed `TestALightAnswerTakesOneRequest`, and was still wrong at times. A client that reads a payload in pieces might mend the first of these; that was not built. Opt-out was not played, and needs one more record in each proof.

**Tried,** with a change of format that old readers take: [a trailer in each statement's changes](../a-trailer-for-empty-names.md) commits to the empty non-terminals. All of 84,564 answers were then those of a stock server.
But witnesses of 2b0540e1 cosign a false trailer, and a certificate does not say who has checked. So a lying leader got NXDOMAIN for a name that exists, while an old monitor exited with 0.
With a million delegations a change of leader also took 3.5 to 4.0 s, in place of 1.0.

**Still open.** An exact fix must show the reader that a threshold has checked. Another line in the statement does, and today's readers refuse it. A second aggregate signature in the certificate would too. Neither was built.

**Test.** `TestBugAnUnsignedZoneHasNoNXDOMAINAndNoWildcards` is expected to fail. `TestAnUnsignedZoneGetsTheRightAnswerOrNone` and `TestALightResolverOfAnOptOutZoneAnswersRightOrNotAtAll` show that no answer is wrong.
