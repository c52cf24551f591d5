# What Unbound may cache

**The problem.** A stub zone is not the last word in Unbound 1.17. When a child's servers fail, it asks the servers that the zone's cached NS records name ([F2050](bugs/F2050-unbound-asked-the-zones-own-servers.md)).
It also denies DS records from other names' denials ([F2053](bugs/F2053-a-ds-record-denied-from-the-cache.md)). The options were weighed by reading its source, and only the chosen ones were built.

| for the NS records | outcome |
| --- | --- |
| A forward zone | Unbound takes a forwarder's referral for the answer |
| `stub-no-cache` | Tight, but nothing below the zone is cached, so each client's question takes a proof and a whole recursion |
| A TTL of 0 | The records stay until the second ends, and a client can keep them there |
| Local data for that question | It goes stale, and an alias to the apex gets past it |
| **SERVFAIL for any answer that has them** | Chosen. BIND and Knot Resolver need no such thing, so Unbound's file marks its questions with an EDNS string |

| for the denials | outcome |
| --- | --- |
| `neg-cache-size: 0` alone | The last reply's records still stay |
| A TTL of 0 for NSEC records | Each question below an unsigned delegation would take a proof |
| A TTL of 0 for the SOA record of a denial, alone | Unbound makes no answer without that record. But on a busy resolver it is always there (F2364) |
| **That TTL, and `neg-cache-size: 0`** | Chosen. The SOA record is then there only with the denial that brought it |

## A whole copy

Unbound's `auth-zone` has no node for an empty non-terminal, and follows an alias into glue ([F2052](bugs/F2052-unbound-answers-wrongly-from-its-copy.md)). The source of 1.26.4 has the same faults in `az_find_candidate_ce` and `follow_cname_chain`; it was read, and not run.

Three ways were played with 1.17.1 and files made by hand, each on an unsigned zone and with NSEC, NSEC3 and opt-out. NSD stood in for halden.

| | absent name below an empty non-terminal | wildcard above one | the empty non-terminal itself | alias to glue |
| --- | --- | --- | --- | --- |
| as shipped | SERVFAIL if signed | **applied** if unsigned, or else SERVFAIL | right | **glue** |
| a record of a private type at each empty non-terminal | SERVFAIL with NSEC | SERVFAIL with NSEC | SERVFAIL with NSEC, also for DS. ANY gets **the made-up record**, or SERVFAIL | **glue** |
| `fallback-enabled: yes`, with a stub zone on loopback | right | **applied** if unsigned | right | **glue** |
| the stub zone alone | right, but for one SERVFAIL with opt-out | right | right | right |

- **The private record** makes NSEC zones worse, since nobody can sign an NSEC record for it. In other zones it would help. But the copy would no longer be the cosigned zone, and halden would have to tell Unbound's transfers from BIND's.
- **The fallback** comes only after a failed validation, so it mends no wrong answer. By the source, it also brings back F2050: Unbound has the zone's NS records from its copy, and may turn to those servers.
- **The stub zone** mends all three, and is the only way that can mend the alias: Unbound finds glue and an alias's target by the same lookup, so no copy can have one without the other. But Unbound would fail whenever halden is down or has stopped on evidence, where today it goes on for days.

A stub zone also lets [a dishonest parent](bugs/F2510-a-parent-plants-records-in-unbounds-cache.md) in, and for the root, any `root-hints` line goes round it. So **the copy stays for zones that Unbound reads right,** such as the real root, and `setup` gives the others a stub zone.
Halden answers that with the light resolver's algorithm, and an index of the names that have others below them. On eight drawn zones, all 31,600 answers were those of stock servers. It goes on for as long in an outage of the log as a copy would.

The same index tells the two kinds of zone apart. Of 600 small drawn zones, unsigned and without DNAME records, its first version passed 214, and Unbound answered none of those wrongly. Of the other 386, thirty questions found a wrong answer in 259.

**To hold back** a version that would mislead an Unbound with a copy was built too. No wrong answer was then left. But five of our tests stopped: in four, a wildcard was added to the example zone, and in one, a registrant's alias led to a delegation.
One record would freeze the whole zone, takedowns too, which is worse than a few wrong names. So that case only fails `/readyz`.

## One way

Two ways meant that a registrant's change could make the chosen one wrong, and the code that chose caused two halts ([F2520](bugs/F2520-a-restart-in-an-outage-took-the-zone-from-unbound.md), [F2521](bugs/F2521-unbound-with-an-older-file-dropped-the-zone.md)). So one way was looked for, in the source of 1.17.1. No newer release could be had as a package.

| way | outcome |
| --- | --- |
| A copy, altered so that Unbound reads it right | Cannot mend an alias into glue, as above |
| A copy with `fallback-enabled`, which halden withdraws when the zone would be misread | Needs a made-up SOA record to withdraw it. A child that fails validation also sets off the fallback, to the servers in the copy's NS records. Read, not built |
| A forward zone | Tight against a parent and against root hints, but halden would have to be a whole recursive resolver. Not built |
| **A stub zone for every zone** | Built, and undone. No record of the zone can make an answer wrong |

The wrong guess had been that a copy keeps a dishonest parent out. It protects only the RRsets that it has. A parent planted an IPv4 address for a server that had only IPv6 glue, and the Unbound with a copy took its answer.

| | a copy | a stub zone |
| --- | --- | --- |
| empty non-terminals, aliases into glue, spare records | wrong answers, or SERVFAIL | right |
| a dishonest parent ([F2510](bugs/F2510-a-parent-plants-records-in-unbounds-cache.md)) | misleads it for some children | for any unsigned child |
| the NS records of an apex other than the root | right | SERVFAIL ([F2661](bugs/F2661-unbound-fails-for-the-zones-own-ns-records.md)) |
| a `root-hints` line | harmless | goes round halden. `setup` refuses it, and `/readyz` fails ([F2660](bugs/F2660-root-hints-go-round-the-stub-zone.md)) |
| halden is down, or has stopped on evidence | goes on for the SOA's expire time | only the cache, and other questions time out |
| `/readyz` | guessed the serial from transfers and denials | sees its question arrive |

It deleted the second file, the choice in `setup`, and five of the six indexes of a zone's shape. The commit "Have Unbound ask for each name of every zone" has the code. A model that tested it then found what it brought to every user, the root's too:

| | a copy | a stub zone |
| --- | --- | --- |
| random absent names a second, with the real root and one thread, one run each | 38,000 | 5,100 |
| the TTL of a signed denial | 86,400 | 0 |
| a restart of halden, with 250,000 signed names and 200 absent ones asked for each second | no loss | none answered for 20 s, and 93% after a minute. Since [F2670](bugs/F2670-a-restart-stalled-a-large-signed-zone.md), 8% for 10 s |
| halden is down for 45 s | no loss | a signed child fails for 54 to 70 s more |
| the upgrade, beside `root-hints` and a file that is included by hand | harmless | the root servers' answers, until `setup` refused that too |
| going back to release 7 | harmless | no DNS until its `setup` is run |

That is worse than what is left of F2052, which `/readyz` reports. So the two ways stay.
