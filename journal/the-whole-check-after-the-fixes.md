# The whole check, after the fixes

A model that wrote none of the code played all 268 ordinary runs of [the check](../checker/promises/README.md) at fa524527, on 11 cores: 243 in eight lanes, and the last 25 in five.
**240 held, 26 were broken, and 2 came to no verdict.** Every run that this page does not name held. The groups `files` and `hour` were not played, and the large ones are not on this page.

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is F36. No log has a panic. One bug is new, and costs only time.
`deaf-leader`, `couriers-and-a-restart`, `siege-and-a-sum` and `simulated-returning-on-slow-paths` were broken [the last time](the-whole-check-with-cheaper-approvals.md), and held.

## What is new

`all-at-once@40` had 34 late ticks of 228, and none when it was played again. But both times a far replica said 503 of full certificates that the others had served. That is [F2860](bugs/F2860-repeats-hold-up-a-far-standby.md), and 2b0540e1 has the same delay.

## Broken by bugs that are open

| run | what happened | why |
| --- | --- | --- |
| `silent-snapshot` | two valid certificates, and a published change is gone | F36 |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 71, 32, 60 and 403 late ticks | F130: 13 of 30, 47 of 100, 34 of 40 and 12 of 30 witnesses began to sit out. Within one boot the first three held, and the last when it was played again |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 60 and 101 late ticks | F130, as in the same scenarios with processes |
| `amnesia` | 19 late ticks, the worst 20,324 ms | F130. It held within one boot |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 12 and 9 late ticks, the worst 5,074 and 3,990 ms | F89 |

## Late on full cores

These ran on cores that were 91 to 98% busy, and their nodes logged stalls. Every violation was of time: late ticks, changes or full certificates, and changes that got no turn for 20 s.
Each was played once more at the same commit, three at a time, and held. Their first verdict stands. The replays had no idle machine either: the CI ran on the same cores, which were 48 to 94% busy.

| run | late ticks, and the worst in ms | stalls logged | once more: the worst |
| --- | --- | --: | --: |
| `flood-and-drain` | 48 of 150; 52,493 | 200 | 1,524 |
| `leader-carousel` | 15 of 83; 21,935 | 79 | 1,137 |
| `five-replicas-storm-in-one-boot` | 34 of 96; 6,493 | 224 | 997 |
| `busy+flood@40` | 70 of 70; 63,617 | 64 | 616 |
| `busy-amnesia@40` | 72 of 112; 27,130 | 106 | 1,063 |
| `false-holders@40` | 9 of 100; 6,858 | 12 | 1,621 |
| `churn@40` | 34 of 181; 4,625 | 124 | 1,292 |
| `slow-witnesses@40` | 2 of 85; 3,713 | 4 | 2,021 |
| `mixed-liars@40` | 1 of 70; 3,219 | 46 | 896 |

Only `flood-and-drain` was read closely. Its leaders passed the lead on every few seconds, mostly because they could not reach the witnesses, which the lab runs at the lowest priority. A change waited for 240 s.
That is the course of [runs that were late once](late-once.md). For the other eight, the stalls and the replay are all the evidence of overload.

`operate` broke twice, because [its new follower was late](a-late-follower.md). It had the log after 16.1 s and after just over 15, where the check allows 15. Its only server says 503 for 10 s of those, having started in an outage. The check is unchanged. `operate-unbound` held.

## Faults of the check

No limit was changed.

| run | first verdict | cause | now |
| --- | --- | --- | --- |
| `last-with-history`, and `…-in-a-restart` | broken | They waited at 30 ms for a replica to prune, which takes ten minutes since F2244. The log then had 20,300 statements, and a newcomer fetches 16 a second, as at 2b0540e1. So the removal was rightly refused for all of their 300 s | They wait at one statement a second. Both held at 958c9052 |
| `old-exports` | none | It gave up when a witness that had moved did not sign within 20 s. That is F2480 | It reports that, and goes on. It is **broken** by F2480, and D92 holds |
| `siege` | none | A replica won a claim between two of the thief's, so no siege was reported | It restarts the replicas then, and held. The new `siege-of-a-leader` plays that state, in which the key changed too |
| `light-answers` | broken | One of its tests looks for the root zones beside the checkout, and not in `DATA` | That test passed once they were there. All the others had passed |

The check also printed only eight violations of each promise. It now prints all, but for those of promise 5.

## After the last fixes

Fixes landed meanwhile. So 179 runs were played again at a4db75f5, in 13 lanes: nearly all of `by-hand` that take up to 100 s, the four tempests, five longer ones and two simulations.
**175 held, `old-exports` was broken by F2480, and three came to no verdict.** The lab's runs with processes were not among them, and no later commit was played.

| run | why it had no verdict, on cores that were 92 to 99% busy | once more |
| --- | --- | --- |
| `tempest-and-bundles` | Too few orders were confirmed, and one change was passed by later ones. Nothing was lost or wrong | held |
| `slow-readers` | Its shell did not open 600 connections in 30 s | held, in 13 s |
| `no-space` | A killed node's process number was still in use after 10 s. Another process may have got that number; that was not shown | held |

## With 2,000 processes

The group `large` and two runs of `larger` were played once each at 0eaf791e, on an Intel Xeon of 32 cores. Single tests ran beside them at the lowest priority. **All six were late.** Every violation was of time or of a full certificate that came late or left a witness out. None was of safety or durability.

| run | late ticks | p50, ms | worst | other violations | cause |
| --- | --: | --: | --: | --: | --- |
| `bursts` | 1 of 120 | 574 | 3,027 | 2 | fits F84 |
| `busy` | 7 of 70 | 1,730 | 3,567 | 21 | F84, and [worse than before](what-the-fixes-cost.md#with-all-the-fixes) |
| `failover` with a handover | 6 of 150 | 468 | 6,823 | 0 | fits [the handover's burst](a-trace-of-the-handover.md) |
| `schemers` | 8 of 125 | 531 | 4,275 | 11 | fits F84 |
| `amnesia-in-one-boot` | 32 of 143 | 508 | 19,211 | 43 | [F2901](bugs/F2901-notices-starve-a-crowded-machine.md) |
| `upgrade`, with 100 restarts a second | 33 of 64 | 3,034 | 7,202 | 0 | fits F91 |

Only `busy` and `amnesia` have a control at 2b0540e1. The others were not traced, so a regression is not ruled out for them. The other runs of `larger`, but for the handover, and the groups `files` and `hour` were not played.
