# Coming back to a busy zone

**The problem.** Witnesses that returned to a busy zone made ticks late: on the worst paths ([F83](bugs/F83-witnesses-that-return-on-slow-paths.md)),
and on a link that the zone fills for seconds ([F90](bugs/F90-witnesses-that-return-to-a-large-zone.md)). All figures here are simulated.

## The limits

**On the worst paths the limit is round trips.** A replica is 0.7 s away and back, and another witness 1.3 s. A witness needs one trip to learn the head, one for an anchor and one for the parts: 2.7 s.
It took 11 s. A part of nine packets seldom arrived whole, each loss narrowed the path's window, and the changes came in chunks of which two in five were lost.

**On a thin link the limit is bytes.** In `back-over-a-thin-link` the packed zone takes 5.1 MB, or 4.5 s of 10 Mbit/s with the packets' heads. It took 21 s, since the witness fetched the zone and the changes at once, and each crowded out the other.

## What changed

The steps are in the order in which they were tried. Each figure is the worst tick of the scenario's own seed, in ms.

| step | `back-on-slow-paths-busier` | `back-over-a-thin-link` |
| --- | --: | --: |
| before | 8,608 | 17,975 |
| Replay waits for the jump whenever the changes outweigh the zone, and no longer only above 16 MB. On the worst paths, parts come in shards | 4,339 | 3,475 |
| There the anchor is asked of all replicas with the first runs, and a source that has room is asked for a part that others owe. Beside a jump, only two statements after the anchor are fetched | 1,440 | 3,421 |
| Every witness that is back asks for the anchor at once | | 3,164 |
| No run is asked for in shards beside a jump, except on the worst paths | | 3,031 |
| Parts are four times as large, and a source owes two in place of six | 1,405 | 2,445 |
| A source owes as many as the rate so far calls for. A witness that is back jumps if the changes are half the zone | 1,393 | 2,692 |

The last step is for far witnesses on good links: with seed 2, `returning-to-a-busy-zone` went from 4,122 ms to 2,380.
With 2,000 witnesses the changes are 2.7 MB, and replaying them swamped the replicas. So on the worst paths a witness jumps for as little as 176 KB, if that is half the zone.
And a replica for which many wait puts at most 48 KB into a run. Without that, the worst tick with 2,000 was 3,468 ms.

## Results

The worst tick in ms, with one figure for each seed that was played. The scenario's own seed is first.

| scenario | before | after |
| --- | --- | --- |
| `back-on-slow-paths`: 480 of 2,000 return, at 300 changes a second | 12,993 | 2,685. Two builds just before gave 1,965 and 2,807 |
| `back-on-slow-paths-busier` | 8,608 | 1,418; 1,669; 1,857; 1,671 |
| `returning-on-slow-paths` | 1,753 | 2,242 |
| `back-over-a-thin-link` | 17,975; 19,194; 19,723; 19,324 | 2,672; 2,466; 2,872; 2,866 |
| `back-to-a-large-zone` | 2,065 | 1,361 |
| `returning-to-a-busy-zone` | 1,956; 4,642 | 1,178; 2,037 |

`returning-on-slow-paths` is slower. Its five witnesses used to replay from idle replicas, and now jump as hundreds must. The last column also has a later change to the fail-over.

## What failed

| tried | result |
| --- | --- |
| Guess how busy the log is from the witness's own head | The head is from before the absence, and said nothing in these scenarios. The anchor's statement does |
| zstd for parts | They shrink to 0.53 or 0.52, against 0.56 with S2, for six to eleven times the CPU |
| Parts twice as large, with three or four owed; four times, with three | Two seeds of the thin link gave 2,681 and 3,315; 2,684 and 2,986; 2,621 and 3,054. The chosen form gave 2,445 and 2,882 |
| Count every open question against the two that a source may owe | Runs that nobody answered kept all parts out, and a replica never finished its jump. `TestARebuildNeedsNeitherTheFirstRosterNorTheFirstStatement` showed it |
| Judge the path only by the round trip that was measured at the start | A path that turned bad just afterwards left a witness replaying for 10 s. The quickest answer of a replica now counts too |

## What it costs

- A jump leaves a hole in the witness's history, which it fills later. More witnesses jump now.
- On the worst paths a witness gets the zone two or three times over, with half as much again in parity. Its questions keep to 80 Mbit/s, and its peers' budgets are as before.
- Liars who serve the zone slowly can keep replay waiting while they bring 400 KB a second, where it took 3 MB. But that now ends as soon as most sources lack their snapshot.

## What is left

The choice between the zone and the changes rests on the first few statements. If those are small, a witness on a thin link begins to replay, and loses about 4 s.

At 5 Mbit/s, four of five have caught up after 11 to 14 s, where the bytes take 9. In two runs of four the last took 34 and 47 s, which was not traced.

With 2,000 witnesses on the worst paths, half sign after 3.9 s and nine in ten after 4.6. The last took 6.2 to 8.9 s in three runs.
