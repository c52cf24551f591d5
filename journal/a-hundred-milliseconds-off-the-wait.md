# A hundred milliseconds off the wait

## The problem

In the simulator `steady` waited 371 ms at the median, against a floor of 177. The aim was 1.6 times the floor, and 1.75 at p99.
The leader's own times showed where it went: about 45 ms for a lodging that overran the tick, 213 for the round, and 110 for the holders.

## What was tried

Each row adds to the last one that was kept. All are `steady` with 2,000 witnesses and the matrix `cities`, played once, for 25 or 30 s. The floor is 174 in the shorter runs.

| change | p50 | p99 | a change's p99 | leader's CPU, ms | its messages out | kept |
| --- | --: | --: | --: | --: | --: | --- |
| before | 371 | 399 | 1,738 | 63 | 1,278 | |
| any 501 holders will do, and the 542 nearest are asked beside the panel | 331 | 347 | 1,710 | 82 | 1,742 | yes |
| a draft may name a segment after 150 ms, so the head start is up to 240 | 287 | 291 | 1,663 | 82 | 1,744 | with 190 and 200 |
| the nearest are asked before the panel, furthest first | 282 | 288 | 1,654 | 83 | 1,763 | yes |
| direct asks from 15 ms before the 1,400th to 5 ms after | 275 | 283 | 1,651 | 88 | 1,863 | |
| from 25 ms before to 10 after | 271 | 279 | 1,646 | 92 | 1,961 | |
| of all up to 20 ms after | 264 | 277 | 1,642 | 139 | 3,090 | |
| of the 160 before and the 40 after, by rank | 271 | 287 | 1,642 | 91 | 1,935 | yes |
| relays wait 16 ms for more pieces, not 8 | 276 | 291 | 1,651 | 90 | 1,956 | |
| 24 ms | 279 | 283 | 1,647 | 88 | 1,943 | |
| as kept, for 40 s | **271** | **277** | 1,646 | 90 | 1,909 | |

**Holders.** The panel's 80th nearest is the roster's 800th, who is across an ocean. 501 need no luck, and Europe has that many. Any panel between the two needs the same far witnesses:
one of half the roster needs its 303rd, who is the roster's 606th. The panel is still asked, since liars can claim to be near and then say nothing. To ask it only after a time-out would save 146 messages, and cost a timer and 70 ms whenever the nearest fail.

What it gives up: the 501 are in one part of the world. Suppose that every replica loses its disk, and all the holders are cut off, in the moment before the relays pass the certificate on. Then a claim misses it, and the same statement gets a second certificate with another time.
With the panel that took liars as well. The statement itself is lodged, so it cannot differ.

**The lodging** takes 183 ms, and had a head start of 140, because a draft waited for its segment as long as a stamp must. But a keeper can wait for the segment, and the stamp is not before the tick anyway.
The plan had been to cut the segment 70 ms sooner, which every change would have paid for. A panel is drawn anew each time, so the head start is an eighth more than the last lodging took.

A head start of 240 was wrong. In `failover` it made the median 342 and not 379, but p99 1,359 and not 979: a change that had first been sent to the paused replica came 250 ms before the tick, and missed the draft.

That also moved the moment of a fail-over in `TestAStatementDoesNotWaitForItsChangesToBeCopied`, and showed an old fault. A leader that began just at a cut put the waiting changes in a segment, and so left them out of its first statement. Now they ride in it if they fit.

**The edge.** A round through relays ends 36 ms over the floor: the jitter of four hops, a relay's wait for more pieces, two pairings and a sync. Only the last to answer matter. The edge goes by rank and not by time, since in a roster that is all in one place everyone is within 25 ms.
A relay chosen for each member was not built. The relays are within 10 ms of the leader, so it could gain less than that.

## What is left

[The eighth results](the-eighth-results.md) have the figures of real processes.

Of 271 ms, 177 are the floor, 22 jitter and work in the round, 67 the holders, and 5 the way to the client. The holders are 40 ms of round trip, 14 of jitter, and 13 of sending.

The leader's CPU rose by 43%, where the aim was to halve it. It is nearly all messages: each one less would be time in the wait.

A change's p99 is an interval, `lead` and the wait, so 1,550 would take a `lead` of 300. [The worst round](../docs/on-time.md#the-envelope) has no 100 ms to spare for that.

## Under faults

The first 70 s of each, once. `failover` is as kept, and the others had the head start of 240.

| scenario | p50 | p99 and worst | a change's p99 |
| --- | --: | --: | --: |
| `failover`, before | 510 | 1,157 | 2,141 |
| `failover` | 379 | 979 | 1,937 |
| `quarter` | 382 | 858 | 1,912 |
| `liars` | 399 | 978 | 1,865 |
| `harder/schemers` | 287 | 518 | 1,799 |
| `harder/busy` | 365 | 487 | 1,799 |
| `target/continents` | 428 | 1,112 | 2,553 |

## A tail that the change uncovered

With the new random draws `TestTicksDoNotWaitForChanges/busy-at-the-edge` had a tick of 3,091 ms. It passed again a few commits later, by luck, so we played 140 seeds. Nine had a tick of 2,900 or more, and one was late.
In each that we traced, a draft named lean segments that half had confirmed just as the paths turned slow. Three quarters must keep the draft, so its lodging waited for a repair, and took 1,580 ms in place of 815.

| tried | seeds with 2,900 or more |
| --- | --- |
| before | 2 of the first 48; 9 of 140 |
| a grace for any confirmation that took over 600 ms | 1 of 48 |
| on slow paths, wait 600 ms or 1 s after the confirmation | 2 of 48: the choice of segments did not yet count the paths as slow, although the head start did |
| one test of slowness for both, and 600 ms | 3 of 48 |
| the same, and 1 s | 1 of 140 |
| the same, and until the answers stand for a threshold, or for 3 s (kept) | 0 of 48 |

A fixed second was not enough for 40 witnesses, of whom 28 of the 30 able ones must keep each draft. `TestASlowStreamTakesNoMoreThanItCanSoonPublish` had a tick of 3,101 ms. In its 60 s, 2 seeds of 12 were late with no wait, 2 with one of 1 s, and 3 with one of 2 s.
With the rule that is kept, 1 of 24 is, at 3,433. We did not trace that one. It belongs to [F330](bugs/F330-lodging-in-the-worst-round.md).
