# The race against Knot

**The problem.** The aims for a registry are stated against a Knot secondary, and nothing in the repository measured one. [`halden-lab race`](../lab/README.md#the-race-against-knot) does.

**How it looks.** It asks each side for the SOA record every 20 ms, as a DNS server would, so it needs no hook in either. A serial proves nothing of the records, so both zones are transferred and compared after each phase.
It has no limit on time by which to fail: CI plays it on machines of any speed.

**The first runs,** one each, with `GOMAXPROCS=4` for every process, on a shared Xeon with more work than cores. So the ratios say more than the seconds.

| | 100,000, NSEC: Knot | Halden | 800,000, NSEC3: Knot | Halden |
| --- | --: | --: | --: | --: |
| first load, s | 0.6 | 21 | 11 | 149 |
| an update at 50 a second, p99, s | 2.4 | 3.0 | 6.3 | 6.8 |
| a version behind Knot, p99, s | | 0.7 | | 0.5 |
| a takedown during a re-signing, s | 5.6 | 22 | 53 | 160 |
| CPU for 1,500 updates, s: the secondary, and a replica | 1.8 | 2.7 | 5.4 | 2.2 |
| peak MiB: the secondary, and a replica / witness / resolver | 218 | 550 / 162 / 174 | 1,952 | 3,172 / 819 / 1,623 |

An update's cost no longer follows the zone. Most of its wait is the primary's, which took a whole core to sign. A load and a re-signing cost a replica about 140 s of CPU, and the resolver about 90 more, one after the other. A secondary checks no signature.
No two statements were over 1.6 s apart.
