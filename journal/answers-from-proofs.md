# Answers from proofs

**The problem.** A whole copy of a million names takes 413 MB, so a router could not protect itself for a TLD. A proved lookup existed, but
one DNS answer depends on many names, all of one statement.

## One algorithm at both ends

The server runs the authoritative algorithm on the whole zone, and proves every name that it has read. The reader runs the same code on the proof,
and fails if it reads a hidden name. The URL has no type, so A, AAAA and DS share a proof. A reader that listed the names itself would need
a second round trip for glue, and could not name a covering record at all.

A reader's mark is usually many statements old, so its second request would have been for a consistency proof. The mark is therefore in the URL.
That costs sharing: a cache serves only readers with the same mark.

## Finding the record that covers a name

The trie is in the order of hashes. A sorted index of all owners would take about 60 MB for a million (reasoned), and need updating at each statement, on witnesses too.
Instead a search walks the chain, and leaves a signpost at every 16th record. Signposts are only hints, so nothing updates them.

On a million NSEC records and a busy machine (`BenchmarkDenials`), the first search to the end took 4.5 s, and a denial then took 219 µs and 3.9 kB. A witness
gives its readers a fifth of a core, so there the first walk takes about 25 s, over several requests. It is repeated after a restart or a new salt.

## What cannot be proved

Twelve generated zones of each kind, with ten types, with and without DNSSEC:

| zone | as NSD or Knot | NODATA for NXDOMAIN | SERVFAIL for a wildcard | other |
| --- | --- | --- | --- | --- |
| NSEC | 45,422 | 0 | 0 | 18 have the records of both |
| NSEC3 | 49,040 | 0 | 0 | |
| opt-out | 30,508 | 17,348 | 420 | 244 denials lack a wildcard's NSEC3 record |
| unsigned | 29,918 | 14,968 | 554 | |

Opt-out may leave out an empty non-terminal, which then looks like a name that does not exist. An honest server could prove a name below it, and answers would match NSD's.
But a liar could omit that proof, and get NXDOMAIN for a name that exists. We chose the answer that depends on no server. Unbound and BIND both accept it.

**No better reader exists.** Take a zone without `x`, and its twin, which also delegates `secret.x` unsigned. Opt-out lets the two have the same signed records, and `dnssec-verify` takes both.
NSD says NXDOMAIN for `x` in the first, and NODATA in the twin. The hash of `secret.x` can lie in any subtree that a proof hides, so only a proof of the whole zone rules the twin out.
The same twins decide whether a wildcard applies, and whether its NSEC3 record belongs in a denial. `TestTwinZonesForceTheLimitsOfALightResolver` shows all three with NSD.

**No record is wrong.** Our denial is NSD's for the twin, record for record, and "no such records" is true of both zones. Where one zone has records to give and the other none, we say SERVFAIL.
The comparison fails on any record that no stock server gives, and on any difference that is not in the table. It draws no wildcard with NS records, which RFC 4592 leaves undefined.

| what would remove the limit | why it was not built |
| --- | --- |
| believe a server that shows no name below | A liar could then deny `co.tld`, and a resolver that follows RFC 8020 would deny every unsigned delegation under it |
| an entry for each empty non-terminal, with a count of the names below, or a trie in the order of names | Either gives every zone another root. Each node and client would need both rules, and a switch at one statement. It belongs to a second version of the snapshot |
| the resolver reads the whole zone once, and follows the log | It was built, and [took too much](bugs/F2517-a-light-resolver-cannot-say-nxdomain.md) |
| a second root, in changes that have no edits | It was built, and [old witnesses cosign a false one](a-trailer-for-empty-names.md) |
| the registry signs without opt-out | It needs nothing from us, and is the remedy today |

## 32 proofs at once, or 64

With 64, a flood of junk once took 49.6 MiB, so the number was halved. `BenchmarkLightResolver` gives the price. It keeps 200 questions about new names waiting, and checks that each gets NXDOMAIN. The two builds ran alternately, on an idle AMD EPYC.

| answers a second, with the server | 32 at once | 64 |
| --- | --- | --- |
| on loopback | 2,549; 2,336; 2,390 | 2,060; 1,986; 1,916 |
| 20 ms away | 1,420; 1,435; 1,391 | 2,243; 1,816; 1,676 |
| 100 ms away | 308; 308; 298 | 596; 598; 587 |
| peak MiB in those runs | 36.1 to 38.1 | 36.4 to 39.0 |
| peak MiB with a server that sends junk, in five runs on a busy machine | 39.6 to 39.9 | 39.7 to 40.6 |

So a far server gives half as many answers: 32 for each round trip. On loopback 64 is slower, probably since the collector has less room. The 49.6 MiB did not come again in five runs.
We keep 32: the 48 MiB are a promise, and a resolver that misses its cache 300 times a second should hold the zone, or have an archive near.

## What we had wrong

- **A stub zone for the root does not always hold.** With a `root-hints` file, Unbound 1.17 ignores it and asks the root servers. No file can overrule that, so `/readyz` checks that its question arrives.
- **Stock servers are not always right.** For a wildcard that is an empty non-terminal, NSD gives one of the two NSEC records that are needed, and Knot and BIND the other.
  Below an empty non-terminal that opt-out omits, NSD gives the wrong NSEC3 records and Knot none.
- **A cosigned NSEC record can lie.** One that a signer leaves below a delegation may cover later names. So a proof shows the names above its owner too.
- **Bounding each request was not enough.** With 32 at once and a server that sent 255 KiB to each, the peak was 48.4 MiB. Now only one request to a server may be past 16 KiB. With 64 at once and a roster of 2,000, the peak is
  33 MiB with an honest server, and 37 MiB with that liar. A proof's branches are bounded too, since 2 bytes can make a node of 64.

## The maximum age

A whole copy serves for 24 h without news, but it would notice within a minute. A light resolver that has been idle has an old mark, so a liar could replay any head since.
Its default was therefore the minute of `halden lookup`, and the price was SERVFAIL for uncached names once the log had stood still that long. [It now keeps its mark near the head](answering-an-isp.md#a-stalled-log), and waits a day.
