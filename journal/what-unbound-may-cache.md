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

Unbound's `auth-zone` has no node for an empty non-terminal, and follows an alias into glue (F2052, open). No setting changes either. Two ways are left to try.

- The transfer could give each empty non-terminal a record of a private type, for Unbound alone. That needs an index of those names, and does not mend the alias.
- `halden resolver` could answer the questions itself, from its whole copy, with the light resolver's algorithm. That mends all three faults. But Unbound would then fail whenever halden is down, and the rule for NS records above would apply.
