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

## Results

The race with NSEC3 and 50 updates a second for 20 s, on 16 quiet cores of an AMD EPYC. Before is 5102dc46 and after is c5885c4b, in turn. The races of a million ran on the other 16 cores, beside those of "after".
Each comparison with Knot's records after the updates agreed.

| 500,000 delegations, three runs | before | after |
| --- | --: | --: |
| behind the Knot secondary at p50, s | 8.2, 6.2, 5.7 | 1.4, 1.9, 1.4 |
| at p99, s | 8.6, 6.7, 11.7 | 2.4, 2.2, 2.1 |
| from an update to the resolver at p50, s | 12.0, 11.7, 12.1 | 3.5, 3.7, 3.2 |
| the Knot secondary's own wait at p50, s | 5.1, 5.6, 5.3 | 1.9, 2.1, 1.8 |
| the busiest replica's CPU, s | 58, 74, 66 | 15, 14, 15 |
| its writes, MiB | 1,149, 1,378, 1,504 | 129, 1, 3 |
| an AXFR by Knot's log, s | 2.7 to 4.2 | 1.0 to 1.5 |
| the first load, s | 49, 45, 46 | 47, 46, 46 |

| a million delegations | default, two runs | `believe_ixfr`, one run |
| --- | --: | --: |
| behind the Knot secondary at p50, s | 2.7, 2.4 | 0.44 |
| at p99, s | 3.3, 2.9 | 0.78 |
| an AXFR for a sum, s | 1.9 to 2.7 | |

A sum takes 1.6 µs for each delegation on a busy core (`BenchmarkAXFR`), and Knot sent one in about 2.1 µs. The one pass made a first AXFR shorter, and not the first load, which waited for later stages. Six million were not run.

In the first run of each size, the primary served two to three times the expected AXFRs. The logs were not kept. The likely cause is that standbys sent the first load too, got its receipt, and so took themselves for stand-ins for a minute.
A zone that is loaded whole no longer counts for that, which was not raced again. A standby that stands in needlessly at another time can still repeat the leader's AXFRs for a minute, or for ten of its waits.

## Left out

- **The next AXFR while a version is published.** By reasoning it saves half a publication, about 0.5 s, and keeps the primary sending all the time. It was not built.
- **Hashing on more cores.** One core already outruns Knot.
- **A first load from the published zone.** A replica that starts still takes one AXFR, so a first load costs the primary three.
