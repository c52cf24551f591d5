# Runs that were late once

In every whole check a few runs were late, and held when they were played again. The pages put that down to overload. A model that wrote none of the code traced eight of them at fa524527.
**Five were late again on crowded cores, and none is late in the simulator.** No wrong decision was found, nothing was changed, and so there is no cost. The old records are gone, so for those runs overload is likely, and not shown.

## The two trials

Each scenario was simulated with seeds from 1 up, where every node has a processor of its own. The simulator plays no flood and no handover in them.

    go run ./cmd/halden-lab simulate SCENARIO --witnesses 40 --data DATA

Each run was also played once with processes, one at a time, on two cores. For most of that time an unrelated simulation took up to one of the two. That was an accident, and it made the trial.
The load of those cores and of the disk was sampled every second.

| run | simulated: seeds, and the worst wait in ms | on two cores: late ticks, and the worst | its cores were busy |
| --- | --- | --- | --: |
| `slow-ticks@40` | 11; 797 | 0 of 20; 952 | 77% |
| `sick-leader@40` | 12; 1,069 | 0 of 125; 1,542 | 75% |
| `follower-faults@40` | 11; 1,473 | 0 of 95; 1,684 | 92% |
| `handovers@100` | 4; 1,077 | 33 of 150; 13,010 | 91% |
| `outage+flood@40` | 11; 360 | 16 of 71; 11,366 | 89% |
| `five-far-replicas@40` | 12; 2,437 | 17 of 130; 5,498 | 93% |
| `false-holders@40` | 4; 1,743 | 40 of 100; 9,613 | 91% |
| `busy-amnesia+flood@40` | 4; 1,009 | 89 of 112; 61,279 | 92% |

Every violation was of time: late ticks, changes or full certificates, and once a change that later ones passed. None was of safety or durability. There was no play with room as a control.

## How a tick comes to be late

The first three that were late were read second by second. The disk was not the cause: the cores waited for it for at most 13% of a second, and mostly for none.

- **`outage+flood@40`** was late in three spells, at 64, 106 and 139 s. In each the cores were 100% busy, replicas logged stalls of 0.3 to 1.8 s, and a standby took the lead from a leader that had no fault. A standby cannot tell such a leader from a dead one.
- **`five-far-replicas@40`** has the least slack: 2.4 s in the simulator. Its late ticks are in five spells, at 20, 31, 49, 57 and 105 s. Each is at a fault of two replicas or at their return, and replicas logged stalls in or beside four.
- **`handovers@100`** was worst from 66 to 85 s, with the cores 98 to 100% busy. The lead moved three times in 7 s. Twice the leader found another replica "much nearer to the witnesses", though all three are in western Europe: a starved leader measures its own queue.
  **Half of the worst wait was the lab's own.** The recorder had statement 84 at 77.3 s, and the lab's probe, which times the ticks, at 83.1 s. The probe shares a process with 20 followers and 200 lookups a second.

The two busy runs were not read so closely. Their cores were at least 95% busy in two samples of three, and a replica began to lead 14 and 37 times.

So a change of leader turns a stall of half a second into a wait of several, as in [F380](bugs/F380-busy-replicas-pass-the-lead-round.md). In these three the lead settled within 15 s each time.

## The old runs

| what was recorded | what the evidence allows |
| --- | --- |
| [Seven runs late in one crowded minute](the-whole-check-with-cheaper-approvals.md#late-in-one-crowded-minute), with stalls in each | They are separate networks that shared only a machine, and were late in the same 53 s. That shows a cause in the machine. Whether it was the cores or the disk is not known |
| `outage+flood@40`, `busy-amnesia+flood@40` and `false-holders@40` [at 23df27c3](the-whole-check-with-zones-in-files.md): the lead moved as replicas stalled | The same course as above |
| `sick-leader@40` there: a leader on a degraded link took 2.5 s to resign, with no stall logged | **Overload is not shown.** It is the course of [F1790](bugs/F1790-a-leader-undid-its-succession.md), whose rest has been fixed since. It did not come back in 12 seeds and one play, which says little about a rare case |
| `false-holders@40` and `busy-amnesia+flood@40` [at dcbe12ce](the-whole-check-of-one-consensus.md): changes waited 1.3 to 2.8 s to be taken, on cores that were not starved | **Not explained.** It fits [F173](bugs/F173-changes-wait-too-long-at-the-edge.md), or a 429 in the flood. The records are gone |

The mark "starved" is weak evidence either way. It takes the mean over a run, and here one run held at 92% while another was late at 89%.

## A busy zone is late sooner

With 2,000 processes on 32 quiet cores, 25 s of `harder/busy` had no late tick in two runs at 2b0540e1, and 5, 8 and 13 at 8f930717. The guess was that repeated asks feed on lateness.
They do, since all are asked twice after a slow lodging. **But they are not the cause.** These are 12 simulated seconds, once each.

| build | the witnesses' cores | p50 and worst, in ms | the leader's messages sent, and ms of CPU, a statement |
| --- | --- | --- | --- |
| 2b0540e1 | one each | 359; 431 | 4,175; 169 |
| 7fade07c | one each | 369; 458 | 6,785; 271 |
| 2b0540e1 | `--cores 17` | 738; 1,018 | 7,246; 306 |
| 7fade07c | the same | 1,027; 1,532 | 10,713; 436 |
| without the second ask | the same | 1,089; 1,603 | 9,857; 402 |
| with no repeat to over 400 for 2 s | the same | 1,091; 1,546 | 9,775; 403 |

A witness sends 100 to 103 KiB a statement in all six, so no payload travels twice. We then blamed [F2260](bugs/F2260-over-500-liars-hide-a-draft.md): a stamp waits for the 1,400th keeper, and every witness syncs the changes twice, in its draft and in its vote.
Among ten real witnesses, which all keep drafts, each wrote 490 KB a second. For 1,900 that is 930 MB, and [such a disk wrote 325 to 850](why-a-busy-zone-is-late.md#the-disk). The disk was not measured with 2,000.

**That guess does not hold either.** With processes, the commit just before that fix (97c7745a) had 11, 6 and 12 late ticks, and the one just after (f7e35c55) 11, 4 and 0. If the loss is real, it came earlier, and its cause is not known.
