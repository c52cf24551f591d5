# A version is checked by a sum

**The problem.** An IXFR can be false, so since [F1273](bugs/F1273-a-false-ixfr-is-cosigned.md) every replica took every version whole. It sorted the records, built a trie on disk and compared that with the last.
In [the race](the-race-against-knot.md) an update was then 19.5 s behind a Knot secondary at a million delegations. Each replica wrote 2 GiB in 30 s, and the primary served three AXFRs for a version.

## The options

| | lag at a million | what is wrong with it |
| --- | --: | --- |
| every version whole | 19.5 s | the cost above |
| believe every IXFR that fits exactly | about 0 | Knot's IXFR is false after an NS record is edited under one serial. No signature covers that record. It stays as `believe_ixfr` |
| ask the primary for the names that changed | not built | the false names are those that the IXFR leaves out |
| require ZONEMD | not built | both sides read everything for each version, and one registrant can stop the zone |
| **compare a sum** | below | a version still waits for an AXFR |

No check of a stock primary can be both strict and cheaper than an AXFR, since nothing else names its whole zone.

## The choice

- **The sum** has 128 bits, and adds up SHA-256 of a secret key, the owner, type, TTL and data of each record. Order does not count, so nothing is sorted or kept. The key is random in each process: with a public hash, a registrant could choose records that cancel.
- **The copy's sum follows its differences.** The first one reads the whole copy, while the AXFR arrives.
- **One place enforces the rule.** A version is submitted only if its root is that of the last zone that an AXFR showed. Otherwise the look ends, and a second one checks first. So the leader needs no special case, and a replica that finds the version published never asks for an AXFR.
- **A sum that differs is not an alarm.** The zone is taken whole, as before. An AXFR that repeats a record, or gives an RRset two TTLs, has another sum too. Such a primary pays two AXFRs for each version.
- **The comparison once a minute uses the same sum,** and builds a second zone only if that differs. By default it runs only while no versions come, since each of those is checked.
- **A standby waits by what it sees.** It stands in after 3 s and twice its own transfers, counted from the last serial that was taken. It also waits for a version in the leader's queue. With a fixed 3 s it would repeat each of the leader's AXFRs. Without the look at the queue, both standbys encoded and sent the first load and a re-signing again.
- **A whole zone takes one pass.** Records are dealt into 256 piles as they arrive, as the steps of an IXFR already were. Each pile is sorted once, which also removes repeats, lowers TTLs and checks the apex. That replaced a pass for overflows, two for the apex and one for the TTLs.
- **Names no longer go through text,** and a message's records share its memory.

What is lost: if the leader and the primary both die after a NOTIFY, a standby holds a version that nothing can check. It goes out when a primary is back.

## Left out

- **The next AXFR while a version is published.** By reasoning it saves half a publication, about 0.5 s, and keeps the primary sending all the time. It was not built.
- **Hashing on more cores.** One core already outruns Knot.
- **A first load from the published zone.** A replica that starts still takes one AXFR, so a first load costs the primary three.
