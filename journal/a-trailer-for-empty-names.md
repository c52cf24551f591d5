# A trailer for empty names

**The problem.** In an unsigned or opt-out zone, nothing in a statement says which names without records have others below them. So a light resolver has no NXDOMAIN and no wildcards
([F2517](bugs/F2517-a-light-resolver-cannot-say-nxdomain.md)). A fix may change a format, but a network of 2b0540e1 must upgrade node by node, its readers should keep working, and the authority must gain no way to deny a name unseen.

## Where the commitment could go

| place | what 2b0540e1 does with it |
| --- | --- |
| entries of the trie, under keys that are no names | Every node and reader refuses the changes: `a name is not in canonical wire form` |
| entries under names outside the zone | A resolver holds the zone back: `is outside the zone`. Nothing is outside the root |
| entries under a reserved name in the zone | A resolver holds a signed zone back, for they have no signatures. In any zone they would be in transfers and exports, and spoil ZONEMD (reasoned) |
| nowhere, if the zone is signed with opt-out | [Twin zones](answers-from-proofs.md#what-cannot-be-proved) have the same signed records, so a server can show that a name exists, but never that it does not |
| a line of the statement | Witnesses refuse it, so a certificate shows that its signers have checked it. But every reader refuses it too |
| **changes without edits** | All take them, and they alter nothing. **This was built** |

## What was built

[The patch](a-trailer-for-empty-names.patch) is against b540d907, and has the script of the stories below.

A second trie holds the empty non-terminals. The leader ends each statement's changes with a **trailer**: six changes without edits, whose ids hold that trie's root. An upgraded witness refuses a false one, and a monitor exits with 3.
`/answer/M/NAME?empties` adds the last chunk of the changes, and a proof from the second trie. An old server ignores the query, though the shipped cache refuses it. The reader then answers as a whole copy does.

Two things were not foreseen. A list of changes cannot be parsed from its end, so under an old leader a submitter could end a record with bytes that look like a trailer. The trailer therefore has the authority's signature.
And an id must not come twice, so the ids are masked by the statement's history.

**It gives the right answers.** In twelve unsigned and twelve opt-out zones, with nine types, all 84,564 answers were those of NSD, Knot or BIND, with no limit allowed. With NSEC as a tenth type, three opt-out zones stopped at an alias,
where ours had NSD's code and other NSEC3 records. A running network of 2b0540e1 was upgraded node by node. Its light resolver, `follow` and `export` went on, though `follow` counts six changes in a statement that has none.

## The story that broke it

Ten witnesses, a threshold of seven, and a zone that delegates `shop.co.tld`. The leader is built to leave `co.tld` out of the second trie.

| upgraded witnesses | the log | an upgraded light resolver, asked for `co.tld` | a monitor of 2b0540e1 that watches it | an upgraded monitor |
| --- | --- | --- | --- | --- |
| 0 | goes on | **NXDOMAIN** | **exits with 0** | exits with 3 |
| 2 | goes on, and those two refuse | **NXDOMAIN** | **exits with 0** | exits with 3 |
| 4 | stops | NODATA, which is right | | |

A certificate does not say which of its signers have checked the trailer. So in a mixed network the authority gains a way to deny a name that exists, and with it all below for a resolver that follows RFC 8020. In an unsigned zone it has none today.
This holds for any place that old witnesses accept. A promise by each witness that it checks would not do, since a witness may go back to the old release.

**The bug also stays in part.** An old server that is asked first gives the old answers, and any server can pass for one. The statement after a handover must be empty, so it has no trailer.

## What it cost

Three cores of a busy machine. The zone has a million delegations, a tenth of them with glue.

| | without | with |
| --- | --- | --- |
| the leader dies just after a statement; the next comes after | 1.02, 1.00, 1.01 s | **3.70, 3.97, 3.50 s** |
| the only witness restarts; the next statement comes after | 0.82, 0.92, 0.77 s | 2.20, 2.46, 2.05 s |
| that witness's memory, 5 s later | 51, 54, 51 MiB | 62, 62, 102 MiB |
| a standby of 2b0540e1 says 503 of a key that was never sent | 0 of 300 times | 8 of 300 |

| a million names | the second trie is made in | and takes | one more name takes | a denial's proof grows from |
| --- | --- | --- | --- | --- |
| below one empty non-terminal | 0.6 s | under 1 KiB | 49 µs | 2,448 bytes, by 17 |
| each below its own | 10.9 s | 35 MiB | 169 µs | 2,323 bytes, by 1,373 |

Each statement has 102 more bytes, of the 384 that can ride in a proposal, and a changed zone takes a fourth signature. A denial also carries from 102 bytes to 8 KiB of the changes. A standby can no longer put a payload together, and must fetch it.
Eight quick tests of the authority failed, which were not traced. The light resolver's memory was not measured.

The times are those of reading the whole zone before the first signature. They could be mended by saving the second trie with the snapshot. The story could not.

## What is left to try

A second aggregate signature, of the snapshot's root and the second trie's, as a third line of the certificate. Old readers ignore that line, and old witnesses cannot add to it, so it shows who has checked.
It takes a second signature from every witness for each changed snapshot, and a second aggregate through the tree, besides the saved trie. It was not built.

## With only cb358474 and later

[Old programs go](old-programs-go.md), but a witness of cb358474 still cosigns a false trailer, so the story stands. Its signing rules were read for something that it refuses and that its readers take, since a certificate would then show that later witnesses had signed.
There is only a malformed snapshot, which a resolver holds back, and a limit below the zone's size, which is the readers' own bound. So it takes two releases, or the second aggregate. Nothing of this was built.

1. In the first release, witnesses and monitors refuse a false trailer, and the leader writes one once no witness of cb358474 need sign. Every node saves the second trie with its snapshot, standbys too, so that a fail-over reads no zone.
   A standby must also be able to put a payload with a trailer together.
2. In the next, witnesses refuse a statement without a trailer, and light resolvers trust it. The statement after a handover has the snapshot of the one before, and so can go by that one's trailer.
