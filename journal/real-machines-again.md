# Real machines again

We repeated [the runs on separate machines](the-sixth-results.md#separate-machines), and added four things: a busy zone at full size, the fail-over of `registry`,
the recorder, and power cuts at chosen moments of a batch. They found three faults that neither the lab nor the simulator had shown.
[Halden on real machines](../docs/real-machines.md) has the short version. Waits are p50 / p99 / worst, in ms.

## Three faults

**A silent server kept a large payload to itself.** The leader lost power 0.12 s after it had published a batch of 10 MB. Its successor published the next statement on time.
But the probe and nine followers were fetching the batch from the old leader, and the client gave one server as long as that takes at 1 MB/s, whether or not any bytes came.
So they waited 10.4 s, and nine ticks were late. A killed process resets its connections, which is why no kill had shown it. The client now asks another server after a second of silence (`9155451`).
In the same run, played again, the probe was again fetching from the leader when it was cut, and that tick took 1,594 ms.

**Full certificates were never synced.** After a cut of all three replicas, none had those of the last minutes. Only the recorder asks for old ones, and only a power cut drops the page cache.
They are synced now (`444322f`), and the later runs lost none.

**A busy submitter used up its own machine.** While a replica is away, each change is acknowledged only with its statement, after about 1.2 s. The client took 150 ms for overdue, and sent the
change to the other replicas too. Each request that lost the race cost a connection. At 1,000 changes a second, the client's 270 connections became 5,000, and 26,000 more held its ports after closing.
Its two cores then spent 90% of their time in the kernel, and the probe starved, although the leader's own waits stayed under 800 ms.
The first guess was the redialling of the dead replica, and mending that was not enough. The client now hedges by how long its recent changes took (`04b6beb`).

## The machines

Three replicas and a client had eight cores each, and stood together. The witnesses had 50 machines of four cores. All were virtual machines in one place, with an MTU of 1,500.
Their traffic went through tunnels that share their cores, and their processors may differ by a factor of two. In `busy`, 0.7% of the median machine's time was stolen, and 23% of the worst one's.

Every path to a witness's machine had 1% loss each way, and no jitter. The round trips are the medians of the cities' matrix, with the replicas in Amsterdam. They differ from those of the sixth results, so the waits cannot be compared.

| region | machines | to the replicas, ms | North America | Asia | South America | Oceania | Africa |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Europe | 15 | 24 | 128 | 189 | 213 | 295 | 121 |
| North America | 12 | 107 | | 216 | 141 | 223 | 212 |
| Asia | 13 | 181 | | | 319 | 239 | 268 |
| South America | 4 | 188 | | | | 343 | 280 |
| Oceania | 3 | 284 | | | | | 360 |
| Africa | 3 | 138 | | | | | |

No delay was added within a region. The simulator, at `d859d10`, had the same regions, sizes and faults. On both sides the nearest witnesses stood for the relays, and the cut of `quarter` took 480 witnesses, which is twelve machines.

## Scenarios

Each ran for its whole duration, and had no late tick.

| scenario | witnesses | commit | machines | simulator | the median is over by | leader's CPU, ms: machines, simulator | a witness's |
| --- | --: | --- | --- | --- | --: | --- | --- |
| `steady` | 2,000 | `d859d10` | 267 / 272 / 273 | 266 / 266 / 266 | 0% | 72, 27 | 4.7, 2.5 |
| `busy` | 2,000 | `d859d10` | 303 / 322 / 322 | 270 / 274 / 274 | **12%** | 263, 125 | 11.8, 8.3 |
| `quarter` | 2,000 | `b52908a` | 331 / 464 / 554 | 290 / 621 / 623 | **14%** | 73, 49 | 5.3, 2.8 |
| `schemers` | 2,000 | `d859d10` | 268 / 301 / 423 | 262 / 371 / 445 | 2% | 222, 255 | 9.9, 3.9 |
| `registry` | 1,000 | `b52908a` | 334 / 807 / 807 | 279 / 750 / 750 | **20%** | 527, 208 | 22.9, 20.7 |
| `migration` | 500 | `b52908a` | 270 / 1,502 / 1,502 | 266 / 280 / 280 | 2% | 149, 61 | 19.8, 17.1 |

So three medians miss the aim of 10%. That of `quarter` is unsteady, since about half of its ticks fall in a fault. Over the first 100 s, before it lost a machine, it was 335 against 326.
Changes took 1,696 ms at p99 in `busy` and 1,755 in `registry`, against the simulator's 1,662 and 1,678. The batch took 7.4 s against 4.3.

`busy`, which does not fit one machine, left the median witnesses' machine 23% busy. By the leader's own record, its median statement was served after 261 ms in `steady`, 292 in `busy` and 299 in `registry`.
The probe had it 6, 11 and 35 ms later, on a machine that also submits all the changes. The worst tick of `migration` is the batch's. The leader
served it within 450 ms, and then the probe and 20 followers each fetched 10 MB.

Both checks passed five of the six. During `quarter`, at 101 s, a machine was taken from us with the audit logs of its 40 witnesses. The lab's check failed that run, and the independent one reported
9,543 violations. Each names one of those 40: in 9,542 a piece is not in the logs that we have, and in one the witness did not answer at the end. We did not excuse the ticks at which 520 were away.
`migration` lacked that machine's ten witnesses from the start.

The first try of `quarter` has no figures. An error in our script made the cut before time 0, and stopped the client before it had saved its record.

## Power cuts

Each run had 500 witnesses, the zone and traffic of `migration`, the recorder, and three batches of 10 MB. A script watched the leader's `/status`, and the cut came 0.1 to 0.4 s after the moment that it waited for.
The victims were the leader, then 120 witnesses in Europe, then all the replicas with 270 witnesses. They started again after about 6 s.

| the moment | commit | covered ticks | wait | late | the batches took, s | both checks |
| --- | --- | --: | --- | --: | --- | --- |
| half is sent | `d859d10` | 116 | 275 / 990 / 1,010 | 0 | 9.8, 8.9, 20.3 | passed |
| it is published | `d859d10` | 115 | 271 / 10,217 / 11,192 | **9** | 18.1, 8.9, 18.9 | **failed,** for those ticks |
| it is published | `bfe3999` | 116 | 279 / 612 / 1,594 | 0 | 8.5, 8.6, 18.3 | passed |
| it is being signed | `b52908a` | 104 | 298 / 434 / 829 | 0 | 7.7, 7.7, 16.9 | **failed,** for lost records |

The last run is not the one that we planned. Five more machines were taken from us before its time 0, the leader's among them, so the first cut had no victim. With 50 witnesses gone for good,
the second left too few for the threshold, and stopped the log until they were back. The third took both remaining replicas and 240 witnesses, and publishing resumed 3.1 s after the restart.
Five ticks of that stop count as late unless the lost machines are written down as faults. With that done, the independent check reported 498 violations, each for a piece of a witness whose machine was lost. So **the leader alone has not been cut while a batch was being signed.**

## Rehearsals

These had 36 witnesses on nine machines of two cores. The replicas and the client had two cores each, but in the third and fourth runs four and eight.

| run | commit | wait | outcome |
| --- | --- | --- | --- |
| power cuts | `3b353b2` | 269 / 1,249 / 1,687 | **9 requests for full certificates failed.** The cuts were mistimed, because the script took the recorder's small batches for the large. 31 more violations were of one statement that the recorder saw after the lab's client had ended |
| `registry` | `3b353b2` | 280 / never | **17 late ticks** |
| `registry` | `3b353b2` | 323 / 826 / 826 | passed with the larger client, which had 9,400 closed connections. The faults came 14 s early |
| power cuts | `3b353b2` | 270 / 1,269 / 1,679 | **13 requests for full certificates failed** |
| `registry` | `76c1b03` | 371 / never | **14 late ticks,** after the first mending |
| power cuts | `76c1b03` | 268 / 2,030 / 2,813 | passed. The leader served the worst in 0.3 s, and the client took the rest to fetch its batch |
| `registry` | `04b6beb` | 305 / 1,908 / 1,908 | passed |

## What is left

- While a replica was away, the lab's submitter at `04b6beb` still opened 1,000 connections a second, since its pool keeps only 100 for each server. We tried an absence of 10 s. A longer one may use up its ports.
- A submitter whose replica loses power during a batch waits for TCP's keep-alive. In the first rehearsal that put the batch off by 16 s.
- A server that trickles still has a payload to itself. With the mended client, one follower that asks witnesses first got the batch after 12 s.
- In the warm-up of the run at `bfe3999` the leader changed, though we had caused no fault. The logs give no reason, and no replica's machine had stalled.
- A replica that restarts may warn that a peer "takes this node for a stranger", in its first 30 ms. Nothing is wrong then.
