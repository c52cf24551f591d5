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

Nine generated zones of each kind, with ten types, with and without DNSSEC:

| zone | as NSD or Knot | NODATA for NXDOMAIN | SERVFAIL for a wildcard | other |
| --- | --- | --- | --- | --- |
| NSEC | 34,022 | 0 | 0 | 18 have the records of both |
| NSEC3 | 36,880 | 0 | 0 | |
| opt-out | 22,415 | 13,589 | 296 | 180 denials lack a wildcard's NSEC3 record |
| unsigned | 22,028 | 11,614 | 398 | |

Opt-out may leave out an empty non-terminal, which then looks like a name that does not exist. An honest server could prove a name below it, and answers would match NSD's.
But a liar could omit that proof, and get NXDOMAIN for a name that exists. We chose the answer that depends on no server. Unbound and BIND both accept it.
An ordered trie, or entries for empty non-terminals, would remove both limits.

## What we had wrong

- **A stub zone for the root does not always hold.** With a `root-hints` file, Unbound 1.17 ignores it and asks the root servers. No file can overrule that, so `/readyz` checks that its question arrives.
- **Stock servers are not always right.** For a wildcard that is an empty non-terminal, NSD gives one of the two NSEC records that are needed, and Knot and BIND the other.
  Below an empty non-terminal that opt-out omits, NSD gives the wrong NSEC3 records and Knot none.
- **A cosigned NSEC record can lie.** One that a signer leaves below a delegation may cover later names. So a proof shows the names above its owner too.
- **Bounding each request was not enough.** With 32 at once and a server that sent 255 KiB to each, the peak was 48.4 MiB. Now only one request to a server may be past 16 KiB. With 64 at once and a roster of 2,000, the peak is
  33 MiB with an honest server, and 37 MiB with that liar. A proof's branches are bounded too, since 2 bytes can make a node of 64.

## The maximum age

A whole copy serves for 24 h without news, but it would notice within a minute. A light resolver that has been idle has an old mark, so a liar could replay any head since.
Its default is therefore the minute of `halden lookup`. The price is SERVFAIL for uncached names once the log has stood still that long.
