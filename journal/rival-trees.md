# Rival trees

*Overtaken: there are still two relays a group, but the tree is now [one ladder](one-ladder.md), and the rivals and `--tree` are gone. They run at `fa263eb`.*

## The question

Two relays a group was the design's choice, from a model of the network alone. We built the others to see whether it
holds for the whole system: one and three relays, the star, and the plain 16-way CoSi tree (`lab/cosi`, at commit `64e21c0`), which waits a
second a level and adopts the children of the dead between rounds. All can be played with `--tree`.

## The figures

These are from **the simulator**, at 2,000 witnesses on `cities.csv`, one run each at `13bf975`. Every node has a processor
of its own there, as in the world and unlike in the lab. Its CPU figures are a model, and two to four times too low.
`steady` ran for 60 s, and `bursts` for 45 s, which takes in its first burst only.

Wait in ms, as p50 / p99 / worst:

| tree | `steady` (floor 177) | `quarter` (263) | `liars` (272) | `bursts` (171) |
| --- | --- | --- | --- | --- |
| CoSi | 2,122 / 4,252 / 4,252 | 6,618 / 21,486 / 22,486 | 14,476 / 43,650 / 44,076 | 13,249 / never |
| star | 294 / 334 / 334 | 383 / 461 / 462 | 322 / 739 / 890 | 997 / 4,760 / 4,760 |
| one relay | 257 / 274 / 274 | 360 / 608 / 660 | 316 / 883 / 897 | 303 / 1,821 / 1,821 |
| **two relays** | 247 / 262 / 262 | 344 / 498 / 654 | 345 / 949 / 983 | 301 / 880 / 880 |
| three relays | 248 / 263 / 263 | 330 / 490 / 706 | 381 / 968 / 997 | 295 / 410 / 410 |

CoSi had 2, 101, 131 and 45 late ticks, and the star 8 in `bursts`. The others had none.

Cost a statement, in `steady` and in `bursts`:

| tree | leader, KiB | leader, ms | witness, KiB | witness, ms |
| --- | --- | --- | --- | --- |
| CoSi | 251 and 76,989 | 93 and 385 | 4.7 and 25.3 | 2.90 and 5.55 |
| star | 6,048 and 42,209 | 149 and 319 | 0.8 and 13.8 | 1.95 and 2.38 |
| one relay | 353 and 10,234 | 24 and 81 | 3.8 and 21.9 | 2.14 and 2.24 |
| **two relays** | 374 and 5,755 | 28 and 55 | 6.3 and 22.0 | 2.32 and 2.24 |
| three relays | 491 and 5,089 | 35 and 54 | 8.7 and 39.9 | 2.53 and 2.49 |

### Again, later

At `7558788`, after the transport, [the holders and the search for liars](the-slowest-rounds.md) had changed. `steady` ran for 40 s. CoSi
and `bursts` were not played again.

| tree | `steady` | `quarter` | `liars` | in `steady`: leader, KiB | leader, ms | witness, KiB | witness, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| star | 271 / 281 / 281 | 353 / 437 / 438 | 303 / 605 / 778 | 5,702 | 149 | 0.4 | 1.94 |
| one relay | 257 / 267 / 267 | 354 / 521 / 629 | 311 / 669 / 789 | 350 | 23 | 3.4 | 2.11 |
| **two relays** | 246 / 261 / 261 | 345 / 516 / 725 | 352 / 713 / 796 | 366 | 27 | 5.7 | 2.30 |
| three relays | 246 / 264 / 264 | 344 / 514 / 667 | 372 / 810 / 813 | 482 | 33 | 8.1 | 2.50 |

One relay has caught up in the tail, and is now only 11 ms slower on an ordinary day, for 8% less of a witness's CPU. That makes it
a closer rival than the choice below says.

### With real processes

At `e185223`, 2,000 processes, one run each of the start of each scenario: 25 s of `steady`, 55 of `quarter` (two of its four faults), 50 of
`liars` (two lies) and 45 of `bursts` (one batch). For two relays these are the same ticks of longer runs. The host stole up to 7% in
some, and the switch was late whenever the leader asked everyone, which is hard on the star. Wait in ms, as p50 / worst:

| tree | `steady` | `quarter` | `liars` | `bursts` | in `steady`: leader, KiB | leader, ms | witness, KiB | witness, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CoSi | 2,136 / 2,341 | 2,488 / never | never | 2,203 / 15,776 | 247 | 279 | 3.9 | 4.7 |
| star | 285 / 735 | 364 / 639 | 343 / 694 | 687 / 797 | 11,200 | 239 | 0.6 | 3.8 |
| one relay | 267 / 292 | 329 / 726 | 300 / 882 | 358 / 813 | 415 | 136 | 3.2 | 3.6 |
| **two relays** | 257 / 388 | 329 / 522 | 315 / 760 | 348 / 615 | 793 | 130 | 6.2 | 3.7 |
| three relays | 257 / 283 | 339 / 516 | 333 / 840 | 342 / 461 | 581 | 106 | 7.6 | 3.7 |

CoSi had 26, 42 and 8 late ticks in the last three, and the others none. One relay has the worst tail in all three scenarios with faults, as in
the first simulation. Three is level with two, and ahead in `bursts`, where a witness then sends 41 KiB a statement against one relay's 24.
One short run each cannot part two from three, and all the long runs were made with two.

## The choice: two

- **One** saves 8% of a witness's CPU, and pays for it in the tail whenever relays die: 608 against 498 ms in `quarter`,
  and twice the worst wait in `bursts`.
- **Three** is no faster on an ordinary day, and costs 9% more CPU and 38% more bytes. It is clearly better in `bursts`,
  where 40 relays die under large proposals, but there it sends nearly twice the bytes, and that is the scenario in which
  real witnesses are already short of time. It is the one to try for a registry that is always busy.
- **The star** has the best worst case under deaths and lies, which is why it lies under the tree. As the only way, it
  costs the leader 16 times the bytes, and it cannot carry a busy zone.

## Wrong guesses

- That the star would be fastest on an ordinary day, as on paper. The leader needs about 45 ms more to send 2,000 copies
  and add 1,400 pieces than the detour through a neighbour costs.
- That more relays would help against liars. The scenario corrupts relays first, so more of them means more to find
  out, and the honest replacements are further away.
- Our first CoSi tree never published at all. That was our fault and not CoSi's: it marked a witness as missing for a
  round in which it had not been asked. A rival has to be debugged as carefully as the favourite.
