# The slowest rounds

*Overtaken, except for the choice of holders: see [one ladder](one-ladder.md).*

What made the slowest ticks of `quarter`, `liars` and `bursts` slow, found by printing each round in the simulator. All figures
here are simulated waits in ms, from one run each.

## It was not the round

With stalling or flooding neighbours, a round took 205 ms and its tick 450. The rest went on storing the certificate: the leader
asked its six nearest signers, who were the liars, and after 60 ms witnesses from anywhere in the world. It did so anew for every
statement. Now it asks the three that were first last time, the four nearest, and four that are each the nearest of six drawn at
random. The holders then drift to the quickest honest ones, whoever those are. With 500 witnesses:

| | before | after |
| --- | --- | --- |
| a quarter stall | 390 to 515 | 436 once, then 265 to 322 |
| a quarter flood | up to 503 | up to 326 |

## The search for wrong pieces

The leader tried 64 pieces with one pairing, and if that failed, each alone. With even one wrong piece in twenty, every such lot fails.
Now a lot is √n pieces if one in n has been wrong so far in the round, and the pieces of a lot that fails go to the back of the line.
The first round of each lie, with 2,000 witnesses and four cores for the leader:

| | lots of 64 | lots of √n |
| --- | --- | --- |
| wrong signatures | 921 | 785 |
| garbage | 800 | 705 |
| false signers | 521 | 515 |
| flood | 580 | 680 |

We did not find out why the flood's was slower.

After that round, a known liar's piece cost each of its relays a pairing in every round. It now gets one in every fourth, unless the
round is overdue. With 500 witnesses that took a witness's mean from 2.82 to 2.40 ms of CPU, of which 0.15 was due to the fewer reports
that are described below, and were given up.

## Dead relays under a large proposal

A proposal of 16 KB cannot go to a group directly, so when both of its relays died the members had to fetch the changes, and tried their
dead relays first. Now the spare relay is probed when the round begins. If the one that carries is silent, by the measure of how quickly the
other relays have answered, the spare takes over, or if that is silent too, a stand-in that is appointed on the spot. With 500 witnesses and
20 of their 48 relays killed, the next three ticks went from 366, 364 and 296 to 364, 307 and 314, and the leader's
messages over the run from 573 to 431 a statement. The gain should be larger with real processes, where fetching is dear and the slack is long. That has not been measured here.

Stand-ins are [now probed first](a-busy-zone-on-a-thin-link.md). A roll call just before each tick would find such deaths sooner, but not those that come just after it, and it costs 180 packets a second.

## Tried and given up

- **Fewer reports.** A relay sends about four a round, each with a pairing. Reporting only when the pieces pause saved the leader 60 of 360
  messages and a witness 0.15 ms, and made every tick 15 ms slower.
- **Going around distant relays.** When the leader's region is gone, its relays are 80 ms away, and ticks take 485 ms against 390 as a star.
  Asking directly only the groups that the round waits for gave 465; the whole gain needs the whole star, for as long as the region is gone,
  and for ever if the authority is somewhere remote. Those ticks are not the slowest, so the relays stay.
- **Pacing the appointment of relays,** since each cost 45 handshakes. [The handshakes went](no-connections.md) instead, and with them a new
  relay's wait before its first round.

## What is left

The slowest tick of `quarter` is the one in which the nearest 500 are paused 100 ms into the round. Their relays have acknowledged, so only the
groups' deadlines show it; then a star takes 300 ms, and the nearest holders are 80 ms away.
