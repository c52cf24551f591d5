# The second results

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

The main job as it stood at `e185223`, after [the first results](the-first-results.md) and before [the third](the-third-results.md).
The switch's lateness, which is unexplained below, has [since been found](a-switch-among-two-thousand-processes.md#late-whenever-the-leader-asked-everyone).

The lab ran on 32 virtual cores with the real root zone and `cities.csv`. Every full run of that code is here, and none was repeated for
a better result. The first two columns are from machines that ran nothing else. The third is too for `steady`, `five-relays` and `ten-hertz`,
and for the rest it is from a developer's machine, with [the independent recorder](independent-review.md) attached.

## Waits

As p50 / p99 / worst, in ms. **No run had a late tick, a violation or a crash.**

| scenario | floor | first | second | third |
| --- | --- | --- | --- | --- |
| `steady` | 177 | 263 / 357 / 439 | 262 / 291 / 305 | 261 / 306 / 332 |
| `five-relays` | 171 | 259 / 309 / 581 | 274 / 373 / 387 | 261 / 314 / 323 |
| `quarter` | 263 | 371 / 628 / 711 | 373 / 980 / 1,500 | 341 / 598 / 741 |
| `liars` | 272 | 368 / 803 / 878 | 351 / 697 / 789 | 341 / 760 / 770 |
| `failover` | 231 | 332 / 895 / 988 | 329 / 863 / 959 | 326 / 838 / 965 |
| `bursts` | 171 | 376 / 1,558 / 1,592 | 353 / 473 / 692 | 348 / 576 / 615 |
| `ten-hertz` | 171 | 282 / 385 / 656 | 287 / 391 / 641 | 291 / 392 / 619 |
| `amnesia` | 237 | 291 / 449 / 539 | 306 / 541 / 589 | 301 / 403 / 460 |
| `outage` | 161 | 254 / 367 / 367 | 252 / 324 / 324 | 254 / 285 / 285 |
| `lying-authority` | 161 | 251 / 518 / 518 | 251 / 373 / 373 | 254 / 949 / 949 |
| `smoke` | 160 | 335 / 664 / 664 | 303 / 658 / 658 |  |

The worst run counts:

| scenario | aim | |
| --- | --- | --- |
| `steady` | p50 ≤ 283, p99 ≤ 354 | p50 met. **p99 missed by 3** in one run |
| `five-relays` | p50 ≤ 274, p99 ≤ 342 | p50 at the limit. **p99 missed by 31** in one run |
| `quarter` | p50 ≤ 421, worst ≤ 1,000 | p50 met. **The worst missed by 500** in one run |
| `liars` | p99 ≤ 1,200 | met |
| `failover` | worst ≤ 2,000 | met |
| `ten-hertz` | p99 ≤ 513 | met |
| `amnesia` | p99 ≤ 711 | met |
| `bursts` | p99 ≤ 513 | **missed by 1,045 and by 63**, and met once |
| | batches ≤ 10 s | 140 kB in 4.4 s and 410 kB in 6.5 to 7.4 s. The one that changes 1,400 of the 1,438 delegations, 956 kB, took **11.8, 10.4** and 9.4 s |

In `outage`, publishing resumed at most 306 ms after the outage ended.

| a statement in `steady` | aim | measured |
| --- | --- | --- |
| a witness's CPU | 4 ms | 3.8 to 3.9 |
| what it sends | 16 KiB | 6.2 |
| its memory | 12 MiB | 9.5 |
| the leader's CPU | 60 ms | **98 to 112** |
| what it sends | 1 MiB | 0.43 |

A client [verifies in 1.3 ms](what-a-certificate-costs-to-check.md). [Memory and start-up are flat](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes)
over 100,000 statements, but for 2 MiB on a replica. Growth has [its own page](how-the-first-tree-grew.md), and [the rivals](rival-trees.md) theirs.
A statement's cost [follows its changes and not the zone](the-first-results.md#what-is-missed-and-why).

The baseline and the final code in turn, `steady` for 30 s, three times each. The host was busier than in the runs above, and the new
code's figures show it too. Each commit brought its own lab.

| | p50 | worst | witness, ms | leader, ms | leader, KiB | leader, MiB of memory |
| --- | --- | --- | --- | --- | --- | --- |
| `947d9cb` | 407, 994, 332 | 1,324, 2,610, 641 | 9.0, 12.1, 8.8 | 744, 1,314, 833 | 1,919, 5,057, 2,586 | 300 to 320 |
| now | 277, 286, 272 | 385, 378, 390 | 4.6, 4.6, 4.2 | 175, 167, 137 | 602, 462, 444 | 32 to 33 |

## An ordinary statement

The leader's `/status` splits each wait. Of about 260 ms, with a floor of 177:

| | ms |
| --- | --- |
| Raft commits the statement | 15 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, and 2,000 witnesses queueing for 30 cores and one disk | about 45 |
| Raft commits the certificate while three witnesses store it | 18 |
| the client fetches and verifies | about 5 |

## What is missed, and why

**The tails follow the host.** These are virtual machines, whose host reports how long their processors were kept waiting. Each run with a
missed tail was in a stretch when that was high. That is a correlation, over few runs:

| | kept waiting, s | p99 or worst | kept waiting, s | p99 or worst |
| --- | --- | --- | --- | --- |
| `steady` | 36 | 357 | 3 | 291 |
| `bursts` (with `amnesia`) | 32 | 1,558 | 4 | 473 |
| `quarter` and `five-relays` | 178 | 1,500 and 373 | 143 | 711 and 309 |

It is still our miss: the margin is too thin for a machine that has a bad second. With a third of the processors stolen, a run
of `bursts` shortly before this commit published next to nothing.

- **`quarter`:** the tick of 1,500 ms came a second after 500 witnesses were started together.
- **`bursts`:** 50 changes a second take 40% of the machine, and [a megabyte takes 200 s of processor time](spreading-a-batch.md#what-it-costs)
  more. That is about ten seconds of all that is left. The slow ticks of the first run were the batch's last five.
  With [fewer at a time](spreading-a-batch.md) the ticks stay under 450 ms and the batch takes 14 s.
- **The leader's CPU** hardly depends on the witnesses: with 250 it is 99 ms. In a profile of 25 s, the protocol's own thread was 0.85 s, of which
  pairings were 0.13. Reading packets was 0.82, Go's scheduler 0.57 and HTTP 0.26. It is woken hundreds of times a second, by
  lookups, Raft and reports, and [each time costs](what-a-packet-costs.md) more than the work. On a machine of its own it used 78 ms.
- **The instrument.** In runs in which the leader often asks everyone (`quarter`, `liars`, `failover`, `lying-authority`), the switch delivered its
  slowest 1% of packets 70 to 180 ms late, against 1 ms in `steady`. We have not found out why. It only adds to the waits, so those tails are
  pessimistic, by an amount that we do not know.

Three cases outside the public scenarios still break the promise of 3 s: [every replica slowed to the limit](replicas-on-long-and-lossy-paths.md#what-is-still-late),
and [a leader on 100 Mbit/s that loses its relays while the zone is busy or the replicas far, or the moment when a busy zone's last 1,500 witnesses are all so slowed](loss-is-not-slowness.md#what-is-still-late).

## On the way

Runs between `12ef3dc` and `e185223` on machines that ran nothing else. At `ce4ec54` the switch was late in all of them.

| commit | what had changed | |
| --- | --- | --- |
| `ce4ec54` | [no connections](no-connections.md), batches prepared ahead | `steady` 264 / 495 (40 s); `quarter` 348 / 652 / 665; `liars` 346 / 915 / 923; `bursts` 413 / 896 / 1,037, and 13.6 s |
| `c6abfb4` | a punctual switch; every witness supplies batches | `steady` 260 / 320 (60 s); `amnesia` 304 / 498 / 585; `ten-hertz` 277 / 386 / 652; `bursts` 421 / 1,023 / 1,594, and 13.0 s |
| `e79288c` | Raft syncs in the background; stand-ins within the round; a smaller heap | `steady` 264 / 355 (35 s); `outage` 271 / 345; `failover` 332 / 876 / 953; `bursts` 374 / 580 / 659 and 349 / 459 / 459, and 10.5 and 12.4 s |

Runs of `bursts` on the developer's machine in that time, beside compilers and simulations, collapsed four times out of six, with dozens of
late ticks. They found two real faults: a leader that took its own full link for a lossy network, and sent 70 MB a statement, and Raft's syncs on the
leader's only thread. We also lost time tuning against them, when the cause was a busy host.

## What came of it

We listed four things to try. Direct asks are now [paced](loss-is-not-slowness.md), and a busy zone's changes [go ahead](previews.md). The leader's wake-ups were
halved [in another way](the-leaders-wake-ups.md) than we had thought. Three relays a group have not been tried again.
