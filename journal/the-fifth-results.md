# The fifth results

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

The state of the main job at `490df28`; [later ones](where-the-time-goes.md) followed. [The fourth results](the-fourth-results.md), [the third](the-third-results.md), [the second](the-second-results.md),
[the first](the-first-results.md) and [the baseline](baseline.md) show where we came from.

The lab ran on 32 virtual cores with the real root zone and `cities.csv`. Before most runs we waited up to 45 s for a probe to show a quiet host, which did not always stay so. In brackets is the share of the
processors' time that it took. Every full run of this code is here, and none was repeated for a better result.

## Waits

As p50 / p99 / worst, in ms. **No run had a late tick, a violation or a crash.** Those in italics are of `eb0a4a1`, which differs only in the pace of batches, and these scenarios have no bursts.

| scenario | floor | | | |
| --- | --- | --- | --- | --- |
| `steady` | 177 | 292 / 427 / 509 (4%) | 284 / 483 / 546 (4%) | 279 / 371 / 415 (2%) |
| `five-relays` | 171 | 296 / 404 / 420 (5%) | 282 / 365 / 371 (2%) | 278 / 337 / 343 (1%) |
| `quarter` | 263 | 369 / 664 / 676 (2%) | *374 / 729 / 752 (1%)* |  |
| `liars` | 272 | 394 / 699 / 748 (2%) | *388 / 684 / 780 (1%)* |  |
| `failover` | 231 | 338 / 921 / 1,013 (2%) | *334 / 900 / 1,005 (0%)* |  |
| `bursts` | 171 | 303 / 464 / 470 (1%) | 271 / 383 / 448 (0%) | 316 / 717 / 754 (1%) |
| `ten-hertz` | 171 | 299 / 392 / 596 (1%) | 265 / 400 / 639 (3%) | 265 / 385 / 617 (1%) |
| `amnesia` | 237 | 337 / 817 / 983 (9%) | *321 / 572 / 730 (1%)* |  |
| `outage` | 154 | 284 / 364 / 364 (1%) | *284 / 559 / 559 (0%)* |  |
| `lying-authority` | 161 | 283 / 598 / 598 (2%) | *272 / 502 / 502 (2%)* |  |

The worst run counts:

| scenario | aim | runs | |
| --- | --- | --- | --- |
| `steady` | p50 ≤ 283, p99 ≤ 354 | 3 | **missed: p50 by 9, and p99 by 129** |
| `five-relays` | p50 ≤ 274, p99 ≤ 342 | 3 | **missed: p50 by 22, and p99 by 62** |
| `quarter` | p50 ≤ 421, worst ≤ 1,000 | 2 | met |
| `liars` | p99 ≤ 1,200 | 2 | met |
| `failover` | worst ≤ 2,000 | 2 | met |
| `bursts` | p99 ≤ 513 | 3 | **missed: p99 by 204** |
| `ten-hertz` | p99 ≤ 513 | 3 | met |
| `amnesia` | p99 ≤ 711 | 2 | **missed: p99 by 106** |

The batch that rewrites nearly the whole zone took 9.4, 8.4, 9.3 s, and the aim is 10.

| a statement in `steady` | aim | each run |
| --- | --- | --- |
| a witness's CPU, ms | 4 | 4.4, 4.1, 4.2 |
| what it sends, KiB | 16 | 6.2, 6.2, 6.2 |
| its memory, MiB | 12 | 10.0, 9.9, 9.9 |
| the leader's CPU, ms | 60 | 85, 70, 73 |
| what it sends, KiB | 1,024 | 616, 481, 444 |

## Old and new in turn

`steady` for 40 s, three times each, in six minutes in which the host took nothing:

| | p50 | worst | a witness, ms | the leader, ms |
| --- | --- | --- | --- | --- |
| `934cc4c` | 261, 260, 269 | 322, 303, 322 | 3.4, 3.2, 3.4 | 61, 55, 62 |
| `490df28` | 263, 260, 264 | 321, 324, 314 | 3.3, 3.3, 3.4 | 57, 55, 57 |

The two are alike, and the new code met every aim of `steady` in all three. But these are short runs, and do not replace the full ones.

## What is missed, and why

Of an ordinary statement's 260 ms, with a floor of 177:

| | ms |
| --- | --- |
| Raft commits the statement | 15 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, and 2,000 witnesses queueing for 30 cores and one disk | about 45 |
| Raft commits the certificate while three witnesses store it | 18 |
| the client fetches and verifies | about 5 |

The aims leave 20 ms at the median, and all that varies is that queue: [a slow tick](the-fourth-results.md#while-the-host-took-3-to-5) has waited for a core, or for the one core that ends all syncs. The same program
needed 3.3 ms a witness in the short runs and over 4 in full runs with 4% stolen. So the stolen share understates what the host costs; we think that its other guests also share our cores' caches and hardware threads, and cannot see that from inside.
`five-relays` missed its aims even with 1 to 2% stolen, where `e0e7960` once met them. We did not play the two in turn there, so **that it is the host is an inference** from `steady`.

`bursts` missed in the five ticks of its third batch, with 1% stolen and 7.4 ms a witness, against 6.0 in its best run. That run was not traced. `e0e7960` met this aim three times, so the new pace is not cleared.
`amnesia` missed while 300 wiped witnesses caught up, with 9% stolen.

## On a starved machine

The other full runs since the fourth results, all with the new syncs:

| scenario | code | stolen | wait | late ticks | batches, s |
| --- | --- | --- | --- | --- | --- |
| `bursts` | `524d031` | 24% | 708 / 3,705 / 4,692 | **5** | 9.7, 24.6, 19.5 |
| `steady` | `524d031` | 23% | 400 / 667 / 969 | 0 | |
| `steady` | `eb0a4a1` | 15% | 329 / 586 / 666 | 0 | |
| `bursts` | `eb0a4a1` | 10% | 356 / 1,327 / 2,100 | 0 | 14.4, 10.3, 7.4 |
| `bursts` | `eb0a4a1` | 2% | 315 / 558 / 568 | 0 | 4.3, 10.3, 6.4 |
| `five-relays` | `eb0a4a1` | 1% | 278 / 380 / 427 | 0 | |

Before [those syncs](a-sync-that-nobody-waits-for.md) and [one pace for all batches](spreading-a-batch.md#one-pace-for-all-batches), `bursts` had late ticks at 5, 8, 15 and 16% stolen. It still had at 24%, and
shortened runs on 22 cores collapsed at 17 and 21%: the busy zone's own changes then need more than the machine has. We changed the pace after the run at 24%, and have had no such host since to try it on at full size.

## Not measured on this code

A client [verifies in 1.3 ms](what-a-certificate-costs-to-check.md); [memory and start-up are flat](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes) over
100,000 statements, but for 2 MiB on a replica; and a statement's cost [follows its changes and not the zone](the-first-results.md#what-is-missed-and-why). Those, [the rivals](rival-trees.md),
[growth](how-the-first-tree-grew.md) and [the comparison with the baseline](the-third-results.md#against-the-baseline) are of earlier code. No real power cut has been tried since the syncs became asynchronous.

Promise 5 also still breaks outside the public scenarios: with [every replica slowed to the limit](replicas-on-long-and-lossy-paths.md#what-is-still-late),
and in [three cases of thin links or sudden slowness](loss-is-not-slowness.md#what-is-still-late).
