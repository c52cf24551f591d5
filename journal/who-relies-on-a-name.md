# Who relies on a name

**The problem.** A change can cut off delegations that it does not touch: by a new cut above them, or by taking their servers' addresses. The gate counted those in a sample of the zone, which [missed some](bugs/F2106-one-cut-hides-most-delegations.md).

| option | outcome |
| --- | --- |
| A sample that is large enough for any limit | Not built. With a strict limit, or few delegations among many hosts, each new delegation reads the whole zone |
| Counts by name, as an upper bound, and the whole zone if that is high | Not built. A reseller without glue passes the harm on, so a sound bound needs the names too |
| **An exact index** | Chosen. It uses the tree of the signature checks, and agrees with a reading of every name in `TestTheIndexFindsWhatReadingEveryNameFinds` |

`zone.Dependents` lists each delegation under its servers within the zone, and under its ancestors. It is made from the zone alone, so it alters no verdict, and nothing is stored. Every replica follows the published zone with it, so that a new leader need not read the zone first.

**Cost.** These are for a million delegations, each with two servers of a hoster within the zone, on three shared cores (`BenchmarkANewDelegation`). Servers outside the zone, or below their own delegation, cost nothing.

| | a sample | the index |
| --- | --- | --- |
| a new delegation, with its parsing | 75 µs | 96 to 137 µs, in three runs |
| the same among a thousand | 67 µs | 70 to 78 µs |
| at a replica's start, in the background | | 4.6 s |
| memory | | 18 MiB, beside 62 for the zone |

A replica that leads before its index is made examines new and removed delegations in the background, so those wait for it.
