# A successor finishes the work

**The problem.** The slowest ticks are those at which the leader dies. Its standbys waited 400 ms, and the successor then began the tick again, although the witnesses had already answered.
With a fifth of the witnesses away a quiet tick takes 290 ms, and one with a death took 780 to 1,140. The next two ticks were slow too, since a new leader asked all 2,000 witnesses itself, several times.

If the leader dies at *f* after the tick, is given up after *D*, and a lodging and a round take *L* and *R*:

| it dies | before | the limit | now |
| --- | --- | --- | --- |
| in the round | *f* + *D* + *R* | *R*, or *f* + *D* | that, and two short round trips |
| in the lodging | *f* + *D* + *L* + *R* | *R*, or *f* + *D* + *R* | the same |

## What was built, and what each step gained

The simulator killed the leader ten times, from 500 ms before a tick to 400 after it, with 400 witnesses. These are the waits of the worst such tick, in ms.

| | a twentieth away | a fifth away |
| --- | --: | --: |
| 38943846 | 694 | 967 |
| **Pulses,** a **resumed round,** and a draft that leaves 80 ms earlier | 463 | 565 |
| and the **tree, the keys and the lodging** inherited | 423, and 1,241 once | 433, and 735 once |
| and the fixes below | 427 | 496 |

The 735 was a draft that had gone directly. The 1,241 was a change that came a moment before the new leader took any, and so missed its first statement. That statement now waits for the second try.
The first three steps were not measured apart. In one trace, the standbys' wait fell by 245 ms and the round by 195.

**Pulses.** The leader sends a beat without a number between every two beats. A standby suspects it after one and a half times the longest recent gap and 40 ms more, and after 150 ms at the least.
A false alarm makes all wait 400 ms for a minute. A leader with a batch in hand sends no pulses, since minutes of work would end with it.

**The round.** The leader tells its standbys the round's time and its tree. The successor signs the same stamp, and sends it to the same relays. A relay reports to the last replica that has asked, beginning with all that it has.
The leader's beats also say which certificate is held, or the successor would wait 120 ms to have that held again.

**The lodging.** The successor asks the same relays for their tags, while it lodges the draft under its own ballot as before. Whichever reaches a threshold first counts.

### Keys that outlast a leader

A witness used to draw its key for tags, and give it to one leader for one ballot. So a successor and its renewal each had to ask everyone directly, which with real processes takes 355 to 500 ms, against 300 by the relays.

| option | |
| --- | --- |
| the leader copies 2,000 keys to its standbys | 32 KB, and a way to keep them in step |
| each witness makes a tag for each replica | three times the bytes through the relays, and a key exchange with each standby |
| **the leader derives all keys from one secret, and sends each witness its own** | Chosen. A standby needs 16 bytes. The secret is drawn anew when the list of replicas or the authority's key changes |

### Why the old tags are safe

Tags under the old ballot show what the old leader would have seen, and a deposed leader may still stamp a draft that is lodged and copied. So the successor does only what its predecessor may still do.

The first sketch needed only the tags, and was unsafe. Ballot B.0 lodges a draft whose plan has reached one standby of four. B.1 succeeds it without that plan, and sends another draft to some witnesses.
B.2 then finds the first plan, collects the old tags, and stamps. A later claim adopts B.1's draft, which has the higher ballot. So a leader tells of a delivery only once half of the set have its plan: rule 16.
It must also have lodged all the drafts before, which the first version forgot: [F3800](bugs/F3800-a-successor-could-stamp-a-stranded-draft.md).

## With real processes

2,000 processes on 32 cores, with a fifth away, alternately. The leader was killed at −150 and at 200, and paused at 50. Each cell has three runs.

| | killed in the lodging | killed in the round | paused in the round | the tick after |
| --- | --- | --- | --- | --- |
| 38943846 | 1,041, 1,144, 1,135 | 931, 919, 920 | 785, 776, 792 | 499 to 706 |
| pulses, the round and the earlier draft | 778, 767, 913 | 452, 436, 465 | 325, 325, 319 | 290 to 485 |

The same three faults were played for 36 s with the inherited tree, keys and lodging, alternately with 0.7.1. The host took much of three runs.

| | killed in the lodging | killed in the round | paused in the round | p50 | stolen |
| --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 1,496, 1,071, 1,055 | 2,332, 1,040, 1,011 | 2,844, 1,524, 1,214 | 1,813, 627, 441 | 24, 12, 0% |
| 600f5607 | 753, 514, 790 | 483, 476, 452 | 369, 328, 633 | 326, 286, 289 | 14, 0, 0% |

The second run of 0.7.1 also had a late tick of 3,003 without a fault.
In the 790 and the 633 the successor lodged the draft again. For the 633 it lacked the plan that said "lodged", which 10c2c1b5 mends. For the 790 the likely cause is a draft that had gone directly.
[What 0.8.0 costs](what-0.8.0-costs.md#failover-65-s) has later runs of `failover` itself.

## Two more waits that were found on the way

**A draft waited 190 ms for its segment,** so that no witness would ask for repairs in vain. Where a lodging takes over 210 ms, every tick paid for that. Now the draft leaves when it is due, and tells the witness for how long not to ask.
With 25 changes a second and a fifth of the witnesses away, the simulated median fell from 398 to 309 ms. With a twentieth away it fell by 3.

**Relays that died in a round were missed only when the far groups were due.** Now the leader asks everyone once a group is overdue and no relay has spoken for 80 ms. In `quarter`, that tick fell from 735 to 475 ms.

**With five replicas on four continents, at least 8 seeds of 80 had a late tick.** A new leader in Sydney did not wait for the changes of replicas over 300 ms away. It also took its first statement, which is lodged after its tick, for a sign of slow paths, and left out a segment that it had just cut.
With both mended, none of 100 seeds was late, and the worst took 2,269 ms.

## What it costs

- A change waits 80 ms longer, since the draft leaves earlier. That is the slack for a lodging that is slower than the last.
- The leader sends each standby 12 more beats and up to 14 KB a second.
- A leader that stalls for 150 ms after a calm ten seconds is succeeded, where it had 400.
- If the delays between replicas jump at random by up to 700 ms every 1.5 s, 3 runs of 1,200 had a gap of 4 s, against 1. If all paths turn very slow at once, 6 leaders of 200 were deposed, against 3.

## What failed

**To shorten the one time-out for everything.** Standbys then sent their quick keepalives sooner, and a leader whose paths had all turned slow took them for better connected: it resigned in 5 runs of 20. So only a hand-down goes by the short time.

## What is left

- A draft that goes directly is lodged again, since the answers went to the dead leader.
- On full cores the leader asks each witness directly three to seven times a second, and that is most of the 12 MB that it sends in `harder/busy`. It could wait 400 ms between two asks after a round that was slow and lost nothing. That would add about 550 ms to the worst case's sum, and was not built.
- Among replicas on three continents, the hand-down and the copy of the first plan take a long round trip each: 1,356 ms in all.
- The simulator's submitter picks a replica at random, also one that is paused or starting. Its second try then misses the draft, and the tick takes 1,300 ms. The real one stays with a replica that answers.
