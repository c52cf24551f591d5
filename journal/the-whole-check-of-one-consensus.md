# The whole check of one consensus

[The first check of one consensus](the-check-of-one-consensus.md) ran on several builds and starved cores. So someone who wrote none of the code played all 254 ordinary runs of [the check](../checker/promises/README.md) on one build of dcbe12ce.
They had a machine of 32 cores to themselves, in 13 lanes, for 23 minutes. **236 held, 18 were broken, and none was unplayed.** No run was played twice. Twelve were marked as starved, and all of those held.

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is the limit L1.

## What is new

Each of these costs only time. None is fixed.

| run | what happened | why |
| --- | --- | --- |
| `witness-rollback-storm`, beside its F130 | A replica that restarted in the outage said 503 of every statement, for the two minutes that were left. The other two and the witnesses served them. In the simulated twin, no replica served at the end | A replica counts as caught up only on a leader's word (`judgeServing`), and in an outage no claim can end. `stopped-roster` restarts no replica, so it misses this |
| `five-replicas-storm-in-one-boot` | The two replicas that had a new full certificate were cut off for 4 s. The successor still said 503 of it 4.3 s after they had served it, where the check allows 3. Those that were open at a fail-over came after up to 25 s, where the specification says about 8. No two replicas served different ones | It is the second half of [F907](bugs/F907-a-minority-does-not-fetch-the-last-certificate.md), which counts as fixed. Each new ballot drops the search under way, and this successor had four in 6 s. That fits, but was not traced |
| `no-operator@40` | One tick of 57 took 3,263 ms | Two wiped replicas came back beside a sole leader. One claimed 140 ms after its start, while the leader still took it for a stranger. That deposed the leader, and the claim took 2.7 s |
| `false-holders@40` | Three ticks of 100 were late, the worst at 3,494 ms. A statement came every second, but these ticks' changes waited 1.3 to 2.7 s to be taken | Not traced. It was in and just after the second spell of slow paths, with ten liars and 300 changes a second, as in [F173](bugs/F173-changes-wait-too-long-at-the-edge.md). In the simulator its worst tick takes 1,645 ms, with or without the rules of F1790 |
| `busy-amnesia+flood@40` | One tick of 112 took 3,398 ms, and its neighbours 401 and 412 | Its change was sent during a flood, and first shows in a replica's log 2.8 s later. Whether it got 429 meanwhile is not recorded |
| `deaf-leader` | In one round of three, a leader that lost four in five incoming packets was not replaced before the check gave up. The log kept its pace | Not traced. The check counts whole seconds, so it may give up after 2 s in place of 3 |

`five-replicas-storm-in-one-boot` dropped no change, so [F1763](bugs/F1763-a-passing-change-was-dropped.md) did not show. It had needed starved cores, which this run did not have.

## What was known

| run | what happened | why |
| --- | --- | --- |
| `silent-snapshot` | two valid certificates, and a published change is gone | F36, which is L1 |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 64, 39, 60 and no late ticks. The first did not get through its three handovers | F130 |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 60 and 83 late ticks | F130 |
| `amnesia` | 20 late ticks, the worst 20,365 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 12 and 10 late ticks, the worst 4,352 and 4,059 ms | F89 |
| `couriers-and-a-restart` | the log stops when the replicas restart | F1501 |

## The group `large`

Each run had the machine to itself. **All four were broken, and all four were marked as starved.** They had [held at d313baa](the-check-on-one-build.md#afterwards), and one run of each cannot tell whether the code or the machine is the cause.
None lost anything or gave a wrong answer, no node crashed, and none of the 8,012 nodes' logs has a panic.

| run | late ticks | median and worst, in ms | what else | why |
| --- | --- | --- | --- | --- |
| `bursts@2000` | 0 of 120 | 408, 2,626 | 11 times a sound witness was left out of four full certificates in a row | F84 |
| `busy@2000` | 33 of 70 | 2,915, 9,913 | 43 violations about full certificates. The eight that are printed came late | F84 |
| `failover+handover@2000` | 4 of 150 | 487, 5,149 | three of those ticks were at the handover | F84, F550 |
| `schemers@2000` | 0 of 125 | 370, 1,018 | five witnesses were left out likewise while 500 pestered. One that was looked at had logged stalls | probably overloaded cores, as in F84 |

The groups `larger` and `hour` were not played. Nor was the change that has readers take turns, in `internal/net/readapi`, which came after dcbe12ce.

## The crashes

None of the 6,748 logs of the ordinary runs has a panic or a fatal error.

**In an earlier check, "a node crashed" in `handovers@100`. That stays untraced:** the machine ran out of memory, and the record was lost.
The code's author played the run once more with room, and six times on one starved core, with no crash. Here it held, and only the scenario's faults restarted a node.

**Here the lab counted one crash, in `busy-amnesia+flood@40`.** The verdict hid it, since `play` stops at its first failure. Witness 31 ended with status 0, and logged nothing.
A witness does just that when it gets SIGTERM, also at the id of one of its threads, as a trial showed.

The sender was probably `members@10`, which ended 0.1 s before the lab started that witness again. `checker/members` stops two replicas but keeps their process ids, and signals those again at its end, over two minutes later.
The machine has 32,768 ids, so by then they can be another run's. No record names the sender. `handovers@100` was running at that moment too, so the same could explain the earlier crash.
`checker/members` now forgets those ids, and `play` names a crash in a run that has failed otherwise too.

## The last changes, judged

These are the changes from 5c6d6f6b to dcbe12ce. **No test is less strict.**

| change | finding |
| --- | --- |
| `newdisks_test.go` | The seed, the workload and the assertions are the same. Only the subtests no longer run side by side |
| `main_test.go` | It sets a soft limit on memory, and the tests run on virtual time |
| two expected failures in `checker/findings` | Both are new cases: `a-lossy-leader` with seeds 2039 and 3066. `a-lossy-leader-is-late` keeps its 413 seeds |
| [F1790](bugs/F1790-a-leader-undid-its-succession.md) | The table below bears out that each rule is needed. But the rule was chosen among four as one that passes the fixed seeds, and the page's own counts show no clear gain: 2 late of 1,000 before, and 2 of 2,000 after. Those counts were not repeated. The page says that some of F380 is left, which the index calls fixed |
| [F1791](bugs/F1791-an-heir-waits-for-a-lossy-replica.md) | After a gap of 2.2 s, statements do come every second. The page leaves out that five ticks are late, since a tick waits for its change. So it breaks promise 5 |
| 32 proofs at once | The test keeps its 48 MiB. The commit's figures were not repeated, and it gives none for what half as many requests cost a busy resolver |

The worst tick of `a-lossy-leader` in the simulator, in ms:

| seed | neither rule | only resigning | only the rule on finishing | both |
| --: | --: | --: | --: | --: |
| 396 | 4,185 | 2,441 | 4,185 | 2,441 |
| 447 | 3,180 | 3,180 | 2,769 | 2,769 |
| 2039 | 3,387 | 3,387 | 3,387 | 3,387 |
| 3066 | 7,353 | 7,332 | 7,353 | 7,332 |
