# The check of release 0.8.0

**The question.** Does the release lose anything that it has confirmed, or give a wrong answer? The check was made by a model that had written none of the product.

**No new loss or wrong answer was found.** The only ones were those of [F36](bugs/F36-an-old-disk-signs-twice.md), which is limit L1 of the threat model.
Other work kept the 32 cores full throughout, mostly at a load of 150 to 600. So **this check says little about time,** and [several runs were on time only when played again with idle cores](#runs-that-were-late).

## What is promised

[The list](../checker/promises/README.md) was held against the brief, the README, the threat model, the changelog, the guide to upgrades and parts of the other guides.
It lacked eleven promises, which are now D421 to D431: those of the private log, standing consent, closing a log, outside witnesses, alerts, administrators, thinning, `--on-stale` and a token's connections.
No run checks them. D90, D382 and D400 were out of date, and three rows named bugs that are fixed.

## The promises, on real processes

| pass | commit | runs | held | broken | no verdict |
| --- | --- | --- | --: | --: | --: |
| first | 13432826; 12 runs at 75b3d25c; 6 simulations at 4bde419b | all 285 of `core`, `findings` and `wider` | 222 | 44 | 19 |
| second | 7502039c | all 208 by hand | 203 | 5 | 0 |
| second | 7502039c | 17 of the lab's scenarios, one of them twice | 11 | 7 | 0 |
| after the last fixes to proofs and monitors | cfa26de7 | `tools`, `owners`, `many-names`, `kept-proofs`, `archive`, `light-resolver` | 6 | 0 | 0 |

The first 18 runs had the lab's witnesses at the lowest priority, and its scenarios starved. For all later runs, a copy of the lab left them at the ordinary priority.
Most failed runs were played again to find the cause. Their first verdict stands.

| what was broken | runs |
| --- | --- |
| Known bugs | `silent-snapshot` (F36); `end-sit-out` and `mass-wipe` (F78); `erased-certificates` (F3322); `barely-able` (F89) and `witness-rollback-storm` (F130), also simulated; `move-in-a-running-log` once (as F2480) |
| A time-out, a count that depends on speed, or an unplanned change of leader | All other runs by hand of the first pass, but for the four below. The folder of `over-the-limit` was deleted by mistake while it ran. Each held in the second pass, except `light-flood`. That was broken in both passes, and held both times that it was played again |
| The check was out of date | `forged-approval` and `summed-approvals` did not know that approvals count again for the same roster. `newcomers` expected the old length of a sit-out. `late-revoke` could cut off the leader in place of a standby |
| Late ticks or changes | The lab's other scenarios |

Three results looked worse than they were.

- **Changes that the checkers call lost,** about 17,000 in starved runs. They had been queued, and the backlog had not drained when the run ended. No receipt named a statement that lacked its change.
- **A full certificate with another stamp than a first one,** in `operate-unbound`. The leader had stalled and been replaced, and the statement got two valid certificates, as the specification allows. Three more in `operate` were not traced.
- **A log that waited for three paused witnesses,** in `restored-witnesses-and-a-stamp`, and in 13 of 16 starved replays. The seven others had been restored, and had last signed over 15 s before. Each then waits for seven in eight of its peers, as the guide says and as in 0.7.1.

`summed-approvals` failed once more in the second pass. It withdrew the roster a millisecond before the leader began to speak version 8, and version 7 drops the approvals. The check now waits for version 8, and held once more.

### Runs that were late

| run | late ticks in each play with processes | in the simulator |
| --- | --- | --- |
| `flood-and-drain` | 126, 145 and 43 of 150 | none; the worst took 1,026 ms |
| `dealers-under-fire` | 51 of 62, 41 of 62, 27 of 69 | none; 613 ms |
| `false-holders@40` | 10, 58 and 9 of 100 | none; 1,464 ms |
| `upgrade+flood@40` | 4, 9 and 14 of 62 | not played |
| `handovers-under-fire-in-one-boot` | 11 of 75, 74 of 82, 7 of 74 | none; 812 ms |
| `handovers-and-lost-disks-in-one-boot` | 93, 105 and 1 of 107 | not played |

The author of a change in this release then played each once more at f74b5009, with 29 to 45% of the cores busy. **All six held, with no late tick.** In the table's order, the worst ticks took 1,175, 640, 1,569, 2,386, 1,325 and 1,255 ms.
The last two were also played once across a boot, while starved, and were late or stopped.
`operate` and `operate-unbound` never held either: their new follower was late, and twice they ran out of time. In one, while the machine's cores were being stolen, the DNS server was also over 11 s behind.
With idle cores **each still had that one violation.** The follower's only server began with 503, as in [the known race](a-late-follower.md). The follower then printed the whole log rightly, but the first 689 and 911 statements were not out within 15 s.
`busy+flood@40` had 3 late ticks in each of two plays. It was then played twice side by side with 0.7.1, and no tick of either was late. The medians were 326 and 337 ms, and 560 and 597 with 0.7.1.

## Old folders, and upgrades

[`old-folders`](../checker/ordeal/old-folders) is new. An earlier release runs a log with batches, tokens and a handover, and is killed under load with 90 to 200 changes acknowledged by a 202. This release starts on its folders, and then all replicas lose their disks.

| run | at 13432826 | at 7502039c |
| --- | --- | --- |
| `old-folders` with 8b69e1c, a1858023, 2b0540e1 and cb358474 | all held | all held |
| `ordeal` with `releases,zones`, seeds 3930 and 3931: up from 0.7.1 and back, node by node, under faults | held: 25,205 confirmed changes, 183 orders | held: 24,959 and 196 |
| `upgrade` with 40 witnesses | 60 ticks late at the lowest priority; none at the ordinary one | none late |
| `rolling` with 120 witnesses | not played | 15 ticks late, beside a run of 2,000 processes; none when played again |

The first draft of `old-folders` repeated a named token's key under the main token, which makes another change. It rightly reported that as published twice.

## The testers' scripts

There are 158 in `../shared/findings` and 44 in `../shared/cases`. CI plays only one of them, so all 202 were played at 13432826. **137 were right as they stand,** 9 were wrong, and 56 could not tell.
One that accepts a failing `/readyz` shows little, since that now fails without the guard. Of the 65 others, 42 were right when played again:

| scripts | with |
| --: | --- |
| 28 | the files that 0.7.1 wrote for the DNS server, and the lack of a guard not counted against `/readyz`. One also needed names that exist (F2517) |
| 6 | `halden witness newest` in an upgrade from version 5 or 6, and the network stopped for it |
| 6 | more room. Five had been wrong: three batches of 80 to 253 MiB were not published while starved leaders changed, a tenant crowded out the main token twice, and a replica closed 5,518 of 10,800 connections. 0.7.1 closed some too |
| 2 | `begin` and `end` in a policy, and ten minutes for pruning |

The other 23 cannot be played any more, or were not made to.

| scripts | why | what has the story |
| --: | --- | --- |
| 11 | They need a 202 | The tests on the pages of F977, F2017, F2018, F2023, F2030, F2043, F2098 and F2099. Those of F2007, F2020 and F2076 went with the inherited queue |
| 4 | They need the guard, or its `setup` | `TestAfterSetupNoKeyFromAboveAnswersForAChild`, `TestUnboundValidatesATLDFromTheRoot` |
| 2 | They change a stolen key without declaring the theft, and say "wrong" | `TestNoThiefKeepsADeclaredRosterFromTakingOffice`, `by-hand outbid` |
| 2 | They run programs of version 6 in the network. One says "wrong" (F2114) | Nothing: that is no longer supported |
| 2 | The archive's index has another form | `TestADamagedIndexGivesNoAnswer` |
| 1 | `deleted-drafts-go-unnoticed…` never reaches its state | `TestAKeeperThatIsDeletedOrPutBackIsNoticed` |
| 1 | `witnesses-of-two-ip-versions…` found the machine too busy, three times | `TestWitnessesOnRealNetworks` |

## Storms

**20,055 storms were played, and six failed.** The seeds are new. The last 3,760 begin with 394, were played at f07afc3e, and all passed: 2,605 plain ones, 600 `stories`, 515 `fail_over` and 40 `handover`.
The other 16,295 begin with 393. About 10,900 were played at 4bde419b, and the rest at 7502039c, after the stream's last change.
They were 6,300 plain ones, 2,517 `fail_over`, 2,286 `handover`, 2,220 `stories`, 1,110 `paged`, 945 `last_replica`, 737 `within_a_boot` and 180 `relayed`. Besides, 3,600 seeds of `thinking` all passed.

| seed | what happened | verdict |
| --- | --- | --- |
| 393001000142, 393001000297 | A witness "signed while it should have sat out". It had its seat, lost its ledger, and jumped to the very statement of that seat. The observer then found no changes there | A fault of the observer, which is fixed. Both pass with cb358474, which has no seats |
| `last_replica` 393105002010, 393105016028 | Every witness is rolled back, the replicas that have the newest statements die for good, and operators end the sit-outs. The log forks, and confirmed changes are gone | Outside the assumptions: L1 |
| `last_replica` 393105004021 | The same faults. Two witnesses then lack a certificate | L1 |
| `last_replica` 393105002000 | Three witnesses of four are silently rolled back, and the fourth is wiped. The last replica had been cut off, and stamps a second statement at a number whose first had no certificate | L1 |
| `last_replica` 38000293, which was [left untraced](a-reading-of-the-quick-fail-over.md#storms-that-fail-in-38943846-too) | Two replicas die for good while the third is down. It returns and fetches 8 statements of 11. All seven listed witnesses are then silently rolled back to 2. No disk has all of statement 9, so the replica waits for it, and the handover with it | L1. To wait is right |

The simulator of cb358474 has no `last_replica`, so those seeds cannot be played there. It [has the same limit](seen-without-a-test.md).

## Not checked

- The groups `files`, `large`, `larger` and `hour`, and so any run of 2,000 processes.
- In the second pass, the testers' scripts, the simulations, and the rest of the lab's scenarios and scripts.
- The private log, the guard, and power cuts.
- The cases that `checker/findings/by-hand` lists.
