# Where each constant comes from

[Why a statement is on time](../internal/protocol/README.md) has the sum for the worst round, and its envelope. This entry has the derivations under that sum, as they stood at 51bed6cf.
They left that page because only someone who changes a constant needs them.

## The constants of a round

| constant | value | derived from |
| --- | --- | --- |
| `sweepFrom` | 600 ms | over the longest healthy round (a far group's 330 ms, its detour and `overhead`), and under what the sum leaves |
| `askTakes`, `leastGap` | 100 µs, 200 ms | one ask on a link of 100 Mbit/s. The gap between asks is the time to ask everyone, and doubles |
| `mostAtOnce` | 3,000 | the asks that fit in half of `sweepFrom`. A larger roster gets no more before then |
| `hurryEvery`, `hurryUntil` | 100, 300 ms | after a round that lost an eighth of its asks: four in flight together reach 499 in 500 on the worst paths |
| `overhead` | 80 ms | two syncs of a slow disk, a pairing, `reportAfter`, and the jitter of four hops |
| `trustAfter` | 4 rounds | a member that its relays have failed is asked directly for that long. So lying relays can slow one round in five, or keep a member out of one full certificate in five |
| the lodging's `panelSize` | 400, of whom 264 must keep a draft | 4.75 standard deviations over the 220 who may lie or be missed by a claim, and 36 under the 300 who are able |
| the lodging's `askEvery` | 60 ms | three asks within 120 ms reach 99 in 100 on the worst paths |
| `usualHeadStart`, `timing.SlowPaths` | 200, 550 ms | what `lead` leaves after a segment's `Detour`, and over an ordinary lodging; over a healthy round with its holders, and known by the last cut |
| the holders | 80 of a panel of 200, or any 501 | liars are 80 of the panel less than once in a million. The nearest are asked too if 511 are 25 ms nearer, until 542 of them are likely to answer. On slow paths only the panel is, and twice at once |
| the edge | the 160 before the 1,400th nearest, 40 after, and any within `relayAdds`, 30 ms, of the last; a third at most | they are asked directly, since a healthy round ends with them. [The measurements](a-wider-edge.md) |
| `couriersAfter` | 400 ms | if no new keeper or piece has come for so long, witnesses that have answered ask those who are silent. While answers come, that would only add to an overload |
| `healthyLag`, `ableLag` | 400 ms, 1.2 s | 330 ms across the world, jitter and a slow sync; with twice 300 more, and 200 for a leader that is busy with an audit. A draft gets twice that, since it waits for its changes |
| `lateCounts`, `lateCountsAtMost` | 3 s, 10 s | the time after a fault until a witness counts as able; a lodging and a round in which each answer takes a stamp's whole freshness |
| `starvedGap` | 2.7 s | a new stamp |
| `tryEvery` | 3 rounds | a witness that has missed rounds is asked that often, which bounds the full certificates that it then misses |
| `fullAfter` | 1 s | over the round trip of any able witness |
| `roundLasts` | 5 s | the freshness of a stamp |
| group size | √n, at least 6 | the leader's work and a relay's grow alike |
| `relaysPerGroup` | 2 | the fewest with which a lost packet or one death costs nothing |
| `reportAfter` | 8 ms, doubling | the jitter of one hop; ten pairings a round at most |
| `relayGrace`, `benchFor` | 1.5 s, 3 s doubling | one bad round may be a lost packet; its successor is judged in twice that |
| `tendEvery`, `replanAfter` | 1 s, 2 s | once a statement; a plan costs one round of asking everyone, which a quarter who lie can force every 8 s at most |
| `refreshEvery` | 30 s | a member that has moved is asked directly meanwhile, so this bounds only a cost |
| `lotSize` | 32 | about √1,400, where one liar costs as many pairings as the lots do |
| `longAudit` | 300 pieces | 100 ms on four cores. With a larger threshold the count is verified at half as well, so that an audit can begin sooner. Liars can wait for that, so the sum does not count on it |
| `sliceOpen`, `sliceDone` | 64, 8 pairings | 70 ms on one core, well under the 400 ms for which standbys wait |
| `markFor`, `maxDoublings` | 30 s, 7 | a liar can spoil seven sums in its first hour, and one an hour after that |
| `repairTakes` | 4.5 s | a liar that keeps lying costs a pairing in every fifth round |
| `maxRounds`, `maxAskers` | 32, 4 | a window, two stamps, two leaders; their relays |
| the pacer's `leastRate` | 90 Mbit/s | the envelope, less a tenth for the replicas' own messages and for what the transport sends by itself |
| its five priorities | 60, 50, 35, 20, 10 ms | the longest queue that each may make; all are under a router's 100 ms |
| `replicaPause` | 4 ms | between a replica's reads of what witnesses send: 1% of the wait on average, and at most 8 ms of the sum |
| `lookupTakes`, `urgentBurst` | 100 µs a witness, 16 packets | if all start together, each replica spends a tenth of its thread on addresses; enough for any one group at once |
| `helloEvery`, `helloRetry`, `longSilence` | 20 s, 1 s, 2.5 s | a router's 30 s; the longest able round trip; two statements missed |
| `MovedBy`, `probeSamples` | 15 ms, 8 | over the jitter of a path; enough that the least is within that |

## The changes

**A quiet zone's changes are named by the leader's clock.** That is one segment of up to 21 KB a statement, or about 70 changes. In the sum's worst case, with the tick at 0:

| step | takes | ends by | why |
| --- | --: | --: | --- |
| the segment is cut | | −400 | `lead` |
| a symbol reaches its forwarder | 475 | 75 | 165 ms across the world, 300, and jitter |
| and every other member of the group | 775 | **850** | the same, with 300 at both ends |

While the paths are slow the segment is named a tick later, and no sooner than 600 ms after it has left, and that draft reaches a witness at about 1,000. So the changes add nothing to the sum, if enough symbols arrive.
A symbol has an honest forwarder three times in four, since the leader draws them where nobody can foresee it. It passes both hops with
probability 0.89 × 0.80. So 54% arrive. A block of k ≤ 23 symbols is coded into 2.5k + 5, and is then short at most 1.2% of the time:
18 witnesses, of the 36 that the asks have to spare.

**A busy zone's changes are named once they have arrived.** No affordable parity carries more than that over the worst paths. So larger segments are *lean*: they have a tenth
to spare, and the leader asks 64 witnesses, drawn in secret, to say when they have one whole. It is named once 33 have. Liars are 33 of the 64 one time in 200,000,
so they can neither confirm a segment nor hold it back. On an ordinary day the answers are in before the tick. On a bad one the segment waits for a later statement.

Liars can make a segment be named early, when only a third of the honest have it. The rest have been asking their neighbours for as long as that third, and have until the
first direct ask: the answer's way back and the sum's round trip of 930 ms, which is about one more repair. While the paths are slow, the segment waits for up to 3 s more, until the answers stand for a threshold. If its confirmation took over 1.5 s, it waits by as much more, up to 1.5 s. So here the sum is an estimate, and the evidence is
[the simulator's](the-seventh-results.md).

**The rate follows the rounds.** If a round, or a segment, takes over 1.25 s, the leader sends less than it did, in proportion: nothing but its least at 2.5 s. A quick round lets it send up to
twice as much. The other submitters are told to wait.

**A batch is named when it cannot be missing.** 500 of the witnesses that say they have applied it may be lying. So either at most
100 live ones have not said so, or a threshold have and every able one has had 1.5 s, and 0.25 s for each MB, to get it from its neighbours.
Silence can put a batch off by that much, and a tick not at all.

**A large batch is lean.** Over 4 MB it gets a tenth more symbols in place of a half, until the median witness has had to ask for a fifth of its blocks. The authority's own is dealt while the gate still reads it.

**A batch gives way.** No block of it is begun while a statement has waited 500 ms longer than those that met no batch. If statements are slow without it, it goes on after the first of them.

**Liars who choose their seats.** Groups follow from the roster, so liars who could choose their seats could own four of them. The honest members there hear of a segment from
the proposal, and get it from three neighbours in other groups, or from the leader. That costs one round trip. On ordinary paths there is
ample room for it. If every able witness is also at 300 ms and 10%, the segment has a tick more, and the worst in the simulator takes 2.9 s.

| constant | value | derived from |
| --- | --- | --- |
| `wire.SymbolSize` | 944 bytes | one packet, less the digest, the signature and six hashes |
| `BlockSize`, `wire.MaxSymbols` | 42 of 64 | a batch's block outlasts a quarter of the forwarders and 10% loss; a gap is one 64-bit number |
| `SureSize`; `lean` | 23 symbols; 1.1k + 2 | the most for which 2.5k + 5 fit in 64; enough 99 times in 100 at twice the loss of two ordinary hops |
| `sampleSize` | 64 | see above |
| `groupSize` | 128 | 16 coded copies of 10 MB take the leader 3 s; a witness keeps 127 keys |
| `neighboursEachSide` | 8 | one in each other group; few enough to give each a budget that liars cannot drain |
| `lead`, `cutEvery`, `maxCuts` | 400, 150 ms, 3 | a change sent half a second before the tick makes it; the first cut comes as an ordinary round has ended |
| `Transit`, `Detour` | 250, 190 ms | two hops of 150 ms, less the 50 that the ask takes; over what half of the symbols lose through their forwarders |
| `longestPause` | 40 ms | a witness reads symbols in batches, which takes up to 80 of the 150 ms that `lead` spares; the simulator leaves it out |
| `maxSegment` | 384 KB | coded, 65 ms of a witness's 100 Mbit/s, which queues for 100 |
| `shortfallLasts`, `fewNewcomers` | 10 s, one in 64 | several ticks, since a short lean segment may get through by luck; 31 of the 100 that a threshold of 1,400 spares beside 500 liars |
| `crowd` | 256 changes | what the gate examines in one turn, so fewer delay a short change by under 10 ms |
| `rushCuts`, `leastRush` | 2, 96 KB | one each `Transit` between the planned cuts; over what 300 changes a second leave waiting then |
| `slowRound`, `leastAllowance` | 1.25 s, 48 KB a second | over what liars can make a round take on ordinary paths, before its holders; half of what a witness can take on a sixtieth of a core |
| `sureRate`, `quickRound`, `growth` | 768 KB a second, 400 ms, a third | the 2,000 changes a second that are promised; twice the floor on ordinary paths; [the least that lets a rush grow in time](an-overload-waits.md) |
| `fallenBehind`, `waryFor` | 4, 16 statements | twice what a change normally waits; by then all who were told to wait have come back. A second's statements count as one |
| `piggybackRoom`, `shortChange` | 384, 128 bytes | what a proposal leaves of its packet; three fit |
| `maxRate` | 12,000 a second | leaves a third of the leader's thread to the ticks: [10,000 took 63%](ten-thousand-changes-a-second.md). With 2,000 witnesses the stream is full long before |
| the backlog | 1.1 MB, or 16,384 changes | what the planned cuts can take, since a change waits up to 1.4 s anyway. In a rush, 1.75 times the largest of the last four statements |
| `slice` | 2 ms | small beside the 80 ms between the leader's beats |
| the stream's `askEvery` | 200 ms | by how much the ways of a block's symbols differ |
| `askedAtOnce` | 3 neighbours | on the worst paths each fails about one time in two, and a quiet zone's segment has time for one repair |
| `batchRate`, `repairRate` | 6, 4 MB/s | half, and a third, of a witness's link |
| `horizon`, `minWindow` | 600 ms, 3 blocks | over the way through a forwarder and back; 0.4 s of 5 Mbit/s |
| `MaxCards`, `handsAtOnce`, `confirmWithin` | 8, 8, 300 ms | one hand in 200 is lost at 1% loss; 110 ms of 100 Mbit/s; that queue, a round trip of 60 ms, and as much to spare |
| `offerStep`, `answersKept` | 25 ms, 31 | all are offered a batch each second; the median is a liar's one time in 700 |
| `slowestTrip` | 1.5 s | a round trip between two of the slowest able witnesses. A segment that only a witness has named is asked for no longer |
| `Retention`, `maxSegments`, `blocksKept` | 10 s, 128, 230 | twice a stamp's freshness; ten a second for that long; `batchRate` for two of the slowest round trips |

## Coming back

A witness counts as able 3 s after its start, and a tick may wait 3 s, so it has to sign within about 5 s. A replica answers its first hello with the newest certificate, so that it can ask
for all that it lacks at once, and of replicas too. Questions that a peer cannot afford at once wait for their turn. On a slow path the answers come in shards, of which any two thirds will do, so that
a lost packet costs no round trip. If the missed changes and batches outweigh both the zone and 4 MB, it fetches the zone as well, and takes whichever ends first; over 16 MB, the replay waits while the zone comes
briskly. Meanwhile it gathers the changes of the statements that it is asked to sign. The zone and the changes come compressed, and with a zone on disk the statements that have come are applied together. A change here is 330 bytes.

In these runs of the simulator, which are of releases up to a1858023, a quarter return, and the threshold needs them 3 s later:

| the zone | paths | changes a second | away for | witnesses | the worst tick | in time |
| --- | --- | --: | --: | --: | --: | --- |
| the root, 1.4 MB | all at 300 ms and 10% | 5 | 30 s | 2,000 | 2.3 s | yes |
| | | 70 | 30 s | 20 | 1.9 to 3.0 | with 7 seeds of 8 |
| | | 300 | 30 s | 20 | 2.0 to 3.2 | with 5 seeds of 8 |
| | | 300 | 30 s | 2,000 | 11.4 | **no** |
| 200,000 names, 25 MB | ordinary | 1,000 | 90 s | 40 | 1.9 to 2.2 | yes |
| | | 1,000 | 90 s | 20 | 5.2 | **no** |
| | | 1,000 | 150 s | 20 | 2.5 to 4.9 | with 1 seed of 3 |

| constant | value | derived from |
| --- | --- | --- |
| `aheadBytes` | 4 MB | 100 Mbit/s for a round trip across the world |
| `aheadBatches` | 64 MB | 5 s of that link, which is what a witness may hold of batches that it cannot apply yet |
| `maxRuns`, `farBehind` | 32, 8 statements | four minutes of a quiet log in short runs; one window, which is more than lost packets explain |
| `slowPath`, `shardedSize`, `shardedRate` | 250 ms, 176 KB, 6 MB/s | where two repeats take over half a second; what a code of 256 packets holds; 80 Mbit/s with parity |
| `maxWaiting`, `maxWait` | 8 questions, 1 s | over the 6 parts that a jump asks of one peer; what a replica's slowest link needs for its third of a mass return |
| `heavy`, `briskRate`, `briskAfter` | 16 MB, 3 MB/s, 1.5 s | over a second of a witness's link; a quarter of that link; a few round trips |
| `Far`, `farZone` | 512 statements, 2 MiB | so many quiet statements take as long to fetch as so much of a zone. With more than that missed, a witness jumps at once |
| `peerWindow` | 16 chunks | one peer's places in another's queue |
