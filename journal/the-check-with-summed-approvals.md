# The check with summed approvals

Someone who wrote none of the code played 235 of the 268 ordinary runs of [the check](../checker/promises/README.md) on the code of 1b7081fa. **214 held, and 21 were broken.** Every played run that this page does not call broken held.

**The 32 runs of `wider`, `same-release`, and the groups `files` and `large` were not played.** The check began late, and so used 24 lanes in place of 13. That was too many: the load on 32 cores reached 445.

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is the limit L1. None of the 4,212 logs has a panic.

## Late on an overloaded machine

All six were marked as starved, and their replicas logged stalls. That fits F1790, and none was traced further. Four were played once more at d01f3dd1, in 13 lanes. Their first verdict stands.

| run | late ticks, and the worst in ms | times that a replica began to lead | what else | once more |
| --- | --- | --: | --- | --- |
| `five-replicas-storm-in-one-boot` | 64 of 70; some never came | 57 | **450 changes with an early answer were not published by the end,** among repeated losses of the leader's disk. None had been confirmed. For long spells no change was published | 0; 1,176 |
| `leader-carousel` | 60 of 92; 84,576 | 64 | A replica without a fault said 503 for up to 17 s. Changes waited for over 20 s | 0; 1,215 |
| `full-disks` | 22 of 26; 46,708 | 51 | Changes waited for over 20 s | 0; 663 |
| `witness-rollback-storm-in-one-boot` | 11 of 75; 5,500 | 19 | | 0; 1,364 |
| `handovers-and-lost-disks-in-one-boot` | 22 of 107; 9,225 | 28 | | not played |
| `clocks-years-off` | 3 of 79; 4,398 | 19 | | not played |

In the first three, a few full certificates also came late or left out a witness.

## The other broken runs

| run | what happened | why |
| --- | --- | --- |
| `silent-snapshot` | two valid certificates, and a published change is gone | F36, which is L1 |
| `handovers-under-fire`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 43, 60 and 69 late ticks. The first did not get through its handovers. In the last, replicas did not give full certificates that had been served | F130 for the stops |
| `handovers-and-lost-disks` | 7 late ticks, the worst 6,133 ms | F130, or the overload |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 60 and 68 late ticks | F130 |
| `amnesia` | 19 late ticks, the worst 20,322 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 12 and 9 late ticks, the worst 4,285 and 4,005 ms | F89 |
| `couriers-and-a-restart` | the log stops when the replicas restart | F1501 |
| `siege-and-a-sum` | the key changes only once the roster is proposed again | [F1880](bugs/F1880-a-siege-after-the-proposal.md) |
| `last-without-limits` | All three removals were refused, as promised. But the leader's status then did not show three voters | It asks once, a second after a replica's restart and before the leader had renewed its claim. Probably a race in the run |

## After the last fix

[F1842](bugs/F1842-silent-sources-kept-the-holder-from-being-asked.md) was mended during the check. Sixteen runs were begun on that code, d01f3dd1. Fourteen held, and `liars` and `batches-under-fire` were stopped for lack of time.
Beside the four above, those that held are `rebuild`, `pruned-rebuild`, `changes-after-a-rebuild`, `wipe-pending`, `replaced-disks`, `empty-replica`, `old-witness`, `large-changes`, `summed-approvals` and `last-without-limits`.

## Six new runs

| run | what it does |
| --- | --- |
| `summed-approvals` | Approvals come between three rollbacks of all replicas and two losses of all their disks. Some are repeated, and the same roster is withdrawn and proposed again |
| `summed-approvals-of-a-key` | The authority's key is changed through a rollback and a loss of all disks |
| `upgrade-with-approvals` | Folders of a1858023 have four approvals. The disks are lost after the switch |
| `siege-and-a-sum` | A thief begins to outbid when the replicas have only the witnesses' sum. It found [F1880](bugs/F1880-a-siege-after-the-proposal.md) |
| `lossy-hand-downs` | Four clients chain changes on early answers, while six leaders in turn lose 60% of their packets |
| `verified-zone` | A signed zone of 36 MiB is broken by force, and with the policy off, among restarts and old disks. Then glue is changed beside signed changes |

Four bugs were planted to see that the runs can fail: a sum that leaves out the earlier sum, a leader that inherits no change, a `verified` file that is written with the policy off, and one that is believed for any zone. Each broke a run.

**`lossy-hand-downs` did not reach a standby's late answer (F1791)** in the one run that counted them, with no delay on loopback. So `a-lossy-replica-hands-down` was simulated with other seeds, 40 witnesses and the code of d7d79cc2:

| changes a second | seeds | took a late backlog | lost or misordered a change | had a late tick |
| --: | --- | --: | --: | --- |
| 5 | 4000 to 6999 | 40 | 0 | seed 5300: one of 3,277 ms |
| 100 | 1 to 500 | 10 | 0 | seed 384: one of 3,818 ms |

Neither late seed took a late backlog. Both fit F1790, and were not traced. Forty seeds met a full disk on the test machine, and were played afterwards.

## The changes to tests, judged

These are the changes from 2f48f915 to d01f3dd1.

| change | finding |
| --- | --- |
| `observer.excuse`: every replica must have stopped since the first signature | Stricter. A stop at any time was enough before |
| `observer.excuse`: a witness need not have signed again | **Less strict, but within L1.** It still takes over a quarter who did sign twice. It now also strikes the signature of a witness that was rolled back and lacks that number. In seed 9600433 all ten went back, and the sole replica was killed on a full disk while they signed |
| `excuseDependants` | It excuses a chain of dependants, where it took one step, but only behind changes that waited ahead. It never excuses a confirmed change. With a leader that inherits nothing, the old and the new check both report eight losses in 90 storms |
| `TestApprovalsThatTrickleIn…` | As strict. The load and the nine escrows stay. A bound of 300 bytes for each witness and write replaces the check that earlier pages do not move |
| the simulator's `serves` | It accepts more, but only what the read API's `holdsStranded` serves. Each such answer is checked like any other |
| `lab/history`, `lab/report` | A constant is exported, and a note is added. No limit moves. Ticks after the loss of all disks are now reported, and still not held to 3 s |
| `expected-failures` | Stricter: `a-lossy-replica-hands-down` must pass |
| `heap_test.go` | The same bounds, and a new one for a resolver |
| `shortage_test.go` | One step now wants the shortage of witnesses told again, where it wanted silence. That shortage still holds then. The other steps are the same |
| `outages_test.go`, `pager_test.go`, `search_test.go`, `fill_test.go`, `fetch_test.go`, `petition_test.go`, `refused_writes_test.go` | Only additions. That in `search_test.go` allows a tick of 3,900 ms, and F443's own test still wants 3 s |

## The shorter documents

No promise was dropped. The numbers of lodging and the rare refusals moved to READMEs under `internal/`. That a failed sync is made good, and that pages are read every three days, now stand only in [the journal](a-manual-for-an-evening.md#details-that-left-the-guides).

## After F1843

The check was begun again at 19adfde3, in 11 lanes on 24 cores, and stopped after 151 of its 268 runs. **130 held, and 21 were broken.** Many were starved. This summary is by the author of the fixes.

- `five-replicas-storm` had 43 changes with a 202 that were never published. None had been confirmed. They were taken around a hand-down, and the log stopped 16 statements later. That was not traced.
- Six runs broke that had held above, and none was traced. `flood-and-drain`, `busy-shifts`, `lying-authority` and `simulated-returning-on-slow-paths` had late ticks, `operate` a slow follower, and `liars` a violation about full certificates.
