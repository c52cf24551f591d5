# A leader with a bad link

## The problem

The independent check had ticks of 4,108 and 3,155 ms when the leader alone was given 400 ms and 20% loss. The other two replicas were able, so promise 5 applied. The simulator had the same in one seed of 80.

We then swept the leader's delay and loss, with 40 witnesses and a fifth of them dead, and found worse. **With no delay and 50 to 80% loss, ticks took 5 to 8 s.** Such a leader is heard often enough to prevent an election, and its
round trips are as short as ever. No scenario had that: they cut a leader off, or slowed it.

The wrong rule was that the leader judged its own link, and then had to pass the leadership on over that link.

## What we did

Each row adds to the one above. A cell is the worst tick in ms, of 60 seeds in the first three rows and 120 in the rest. The last row's seeds were new.

| | 0 ms, 60% | 0 ms, 80% | 300 ms, 70% | 330 ms, 35% | 350 ms, 50% |
| --- | --: | --: | --: | --: | --: |
| a slow leader waits 250 ms before it acts, and not 1 s | | | | 2,989 | 3,321 |
| a lost keepalive ages the older round trips | 6,277 | 8,328 | 3,678 | 2,353 | 2,582 |
| **heartbeats are numbered, and a follower that misses 6 of 16 stops listening** | 2,368 | 2,725 | 2,573 | 3,921 | 2,873 |
| a follower joins another at 3 of 16, and does not vote for the old leader | 2,384 | 2,261 | 3,032 | 2,601 | 2,532 |
| a slow leader resigns as it asks another to lead; a new leader deals the last segment again | 2,221 | 2,268 | 2,553 | 2,461 | 2,761 |
| the 6 and the 3 are counted above the loss between the followers | 2,097 | 2,068 | 2,557 | 2,396 | 2,649 |

The last row had 18 pairs of delay and loss, and no late tick in 2,160 runs. The row before it had none either, and the one before that had one. `rough/lossy-leader`, with 2,000 witnesses, went from 4,177 ms to 1,783.

## What went wrong on the way

- **One follower gave up, and the other did not.** The first then lacked entries, so it could neither win nor take the leader's transfer. That is the 3,921, and why the second now needs less evidence.
- **The bad leader was elected again,** since it had the longest log.
- **The statement outlived its leader, and its symbols did not.** The old leader had named a segment by the clock, over a link that lost 70%. Witnesses waited 1.5 s for repairs that nobody could give. That is the 3,032.
- **We guarded against bad links everywhere with too few samples:** at most one of eight keepalives lost. With every replica at 10%, which is able, there were then 63 elections in ten minutes, where there had been none. There are now 6.
  With 60% lost on every link there are 142 where there were 40, and the replicas have a leader 98% of the time.

## What a hostile reading found in it

All of the above had passed every test and 4,500 storms. Someone else then found three faults in ten minutes, each with a test in `authority/lossy_test.go`.

| what happened | now |
| --- | --- |
| **No leader, for good.** Of five replicas one was dead and one had a full disk, and the leader was cut off for 0.7 s. The two sound followers renewed each other's refusal of the only replica that could win. It showed in 45 of 150 random runs | evidence expires after a second |
| A follower whose own path to the leader lost half had a leader for 2 s in 60, and changes waited for its disk | if nobody joins it, it follows again for 4 s |
| A follower that had been cut off blamed the leader, for up to 1.8 s | one silence counts as five heartbeats at most |

With those, 2,160 runs from new seeds had no late tick, and a worst of 2,664 ms.

## What is left

A leader that loses only what comes in is not seen by its followers. It counts their answers itself: see [F171](bugs/F171-a-leader-that-loses-what-comes-in.md).
