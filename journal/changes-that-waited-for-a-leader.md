# Changes that waited for a leader

In [one overloaded run](the-check-with-summed-approvals.md#after-f1843) of `five-replicas-storm`, 43 changes with a 202 were never published. It had 19 terms in 33 s, and its log stopped 16 statements after them.
**They were most likely still waiting.** That run's record is lost, so this is an inference from the code and from replays at 25f75d5d.

## What a 202 promises

The change is on most replicas' disks, and [may yet be dropped](../docs/spec.md#sending-a-change) if the log goes on without those disks. A client sends it again after a 404, and the lab's clients do.
So a drop alone would not explain the run. The lab calls a change lost once 16 statements lack it. It cannot tell that from a long wait if the log then stops.

## The replays

The lab's client was made to report each 404 in the runs on five cores and in those without rollbacks. It reported none.

| run | cores | terms | last statement | changes with a 202 | still without a receipt | most statements from a 202 to publication | called lost |
| --- | --: | --: | --: | --: | --: | --: | --- |
| as it is | 5 | 16 | 39 s | 3,689 | 467 | 10 | no |
| | 5 | 13 | 30 s | 2,926 | 440 | 15 | no |
| | 3 | 12 | 30 s | 2,924 | 391 | 22 | no |
| | 3 | 29 | 40 s | 7,231 | 3,983 | 14 | no |
| | 3 | 14 | 30 s | 2,926 | 495 | 11 | no |
| | 2 | 15 | 38 s | 3,134 | 1,311 | 21 | no |
| | 2 | 19 | 39 s | 4,022 | 1,070 | 19 | no |
| | 2 | 13 | 40 s | 3,691 | 628 | 13 | no |
| without the witnesses' rollbacks | 2 | 156 | 296 s | 1,013 | 398 | 166 | **yes** |
| | 2 | 59 | 140 s | 7,800 | 243 | 41 | **yes** |

Other work of low priority shared the cores, so no run had an idle machine. Runs on one core came to no verdict.

- **All ten runs are broken, and none lost a confirmed change.** The first eight stop for good, as [F130](bugs/F130-restored-disks-stop-the-log.md) says of this scenario across a boot. Six of them also had late ticks, and three had violations about full certificates, which were not traced.
- **Sixteen statements do not prove a loss.** In three of those eight, 359 changes waited for longer and were then published.
- **Without the rollbacks the log goes on, and the symptom comes back.** The logs lack 381 and 180 changes with a 202. Those are the end of the queue: every change with a 202 from before 28 s, and from before 107 s, is published. In the second run no missing change was overtaken. In the first, 67 were, by changes that were sent under a second after their 202.

## What is open

Starved replicas can pass the lead round for minutes after the last fault, while statements come out nearly empty. In the run with 156 terms, only 7 of the statements 131 to 204 have a change.
The likely cause is in `authority/admission.go`: each new leader gathers and judges all that waits anew, and these leaders last about two seconds. That was read from the code, and not traced. Whether the queue drains once the replicas get more processor time was not tried.

## Played again

The run without the witnesses' rollbacks was played twice with each build, on cores that nothing else used. 25fee7af has the fix of F2454.

| cores | build | leaders | statements | late ticks, of those covered |
| --: | --- | --- | --- | --- |
| 2 | 2b0540e1 | not counted | 467; 465 | 0 of 216; 0 of 153 |
| 2 | 25fee7af | 51; not counted | 472; 459 | 0 of 164; 1 of 216, at 3.2 s |
| 1 | 2b0540e1 | 72; 266 | 36; none in 190 s, and no verdict | all |
| 1 | 25fee7af | 38; 31 | 453; 68 | all |

Two such cores were 54 to 56% busy, so they starve nobody and show nothing of the fix. One core is too little for either build.
There the new one passes the lead on less often, yet in the run that was read, its log stood still from 20 s until after the load had ended. Nine of its transfers went to a replica that only seemed nearer to the witnesses.
