# The whole check, with zones in files

Someone who wrote none of the code played all 262 ordinary runs of [the check](../checker/promises/README.md) on the code of 23df27c3, in 13 lanes, for 26 minutes. **241 held, 21 were broken, and none was unplayed.**
Every ordinary run that this page does not name held. Simulations of low priority filled the rest of the 32 cores, so **all runs were marked as starved.**

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is the limit L1. No node crashed, and none of the 6,594 logs has a panic.
Of the runs that were broken [last time](the-whole-check-of-one-consensus.md), `no-operator@40` and `deaf-leader` held. In `witness-rollback-storm` the replicas now serve through the outage (F1797).

## Late on shared cores

The first three were played once more, beside lighter runs, to tell overload from a regression. Their first verdict stands.

| run | late ticks, and the worst in ms | why | once more |
| --- | --- | --- | --- |
| `flood-and-drain` | 69 of 150; 24,283. Changes waited up to 115 s, and there were nine violations about full certificates' signers or stamps | The replicas logged 41 stalls, and passed the lead round long after the last fault: F1790 | 0; 1,915 |
| `leader-carousel` | 1 of 83; 3,179 | The leader was paused, and a replica stalled just then | 0; 1,173 |
| `five-replicas-storm-in-one-boot` | 7 of 138; 4,383. Two full certificates got 503 for 4.7 s after they had been served | Replicas logged stalls around those ticks. The 503s came while two replicas were cut off, as last time, and are still not traced | 0; 1,848 |
| `outage+flood@40` | 8 of 71; 7,354 | Twice the lead moved without a fault, as replicas stalled for up to 1.1 s: F1790 | 0; 342 |
| `busy-amnesia+flood@40` | 2 of 112; 4,175 | After a fail-over the new leader stalled, and passed the lead to a replica that seemed nearer. Last time one tick was late | 0; 1,068 |
| `sick-leader@40` | 2 of 125; 3,622 | A leader on a degraded link took 2.5 s to resign. No replica logged a stall. It fits F1790, but was not traced further | 0; 1,003 |
| `false-holders@40` | 0 of 100; 2,831. One full certificate came late | The lead moved twice in 6 s without a fault, and a replica stalled | 0; 1,667 |

The last four were replayed once, at 0787d39c, on a machine that was 30% busy. They held. The first verdicts stand.

## What was known

| run | what happened | why |
| --- | --- | --- |
| `silent-snapshot` | two valid certificates, and a published change is gone | F36, which is L1 |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 87, 50, 60 and 68 late ticks. The first two did not get through their handovers | F130 |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 60 and 68 late ticks | F130 |
| `amnesia` | 19 late ticks, the worst 20,351 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 13 and 9 late ticks, the worst 4,394 and 4,005 ms | F89 |
| `couriers-and-a-restart` | the log stops when the replicas restart | F1501 |

## Two faults of the checks

**`cache-and-a-crowd` was broken by its own last line.** The cache had stored the whole run of entries by then. But `grep -q` stopped at the answer's second line, and `curl` can then fail to write the rest.
On that very answer the old line failed 87 times in 1,000. The new line reads everything, wants the last statement itself, and failed in none of 1,000. With it the run held.

**`simulated-witness-rollback-storm` still says that no replica serves at the end.** The simulator's client asks only `Serving`, while the real read API also asks `Stranded`. So the simulator cannot see F1797's fix. That is not mended.
The new `restart-in-an-outage` checks it with real processes, and held.

## The group `large`

**Other tests took 8 to 12 of the 32 cores during the first eight of its twelve minutes,** so these runs cannot be compared with earlier ones.

**All four were broken, as last time, and marked as starved.** Unit tests ran beside them at low priority, at least at first. None lost anything or gave a wrong answer, and no node crashed.

| run | late ticks | median and worst, in ms | what else | why |
| --- | --- | --- | --- | --- |
| `bursts@2000` | 0 of 120 | 464, 2,297 | 36 violations about full certificates. The eight that are printed left out a sound witness | F84 |
| `busy@2000` | 23 of 70 | 2,032, 5,544 | Changes waited 43 s at the median, and 124 s at worst. 205 violations about full certificates; those printed came late | F84 |
| `failover+handover@2000` | 16 of 150 | 532, 6,235 | Nine followed the wiping of the leader, five came 8 s later, and two at the handover. Last time four were late | F84, F550 |
| `schemers@2000` | 0 of 125 | 361, 1,134 | Two witnesses were left out of four full certificates in a row | probably F84 |

**The handover came,** in statement 143, 138 s into a run of 150. That was about two minutes after the proposal, and 2 s after the last `halden roster approve` had answered.
Sending the approvals took all that time, twelve at once, so [a run of 70 s](why-a-busy-zone-is-late.md#bursts-and-a-handover) was probably too short for them.
The approvals were tried up to twice each, and 3,494 tries were told "not yet safe". Why so few were confirmed in time was not traced.

## Zones in files

[Temporary files](a-zone-in-files.md) had met no fault. The new group `files` sends eight versions of 72 MiB to three replicas, four witnesses and a resolver, among small changes.
`batches-in-files` uses `halden submit`, and `transfers-in-files` has Knot as the primary. Both shared four cores, on the code of 5d068b9f.

Each version meets one fault, up to 3 s after a witness or the resolver has mapped a new file. All 16 faults came before their version was published:

- the leader is killed; or two witnesses; or all seven nodes; or the resolver;
- the leader and a witness are paused for 12 s;
- a standby and a witness are wiped; or all replicas;
- a replica and a witness get their first disks back, and are killed again 4 s later.

**Both held.** In the end every node's verified export, and the resolver's transfer, had exactly the last version's records and all 349 or 938 small changes. Each batch was in the log once, and nothing crashed.
Two earlier tries ended in slips of the script: the first sent no version in order, and the second missed the resolver's file after seven faults had held.

Not played: a full or failing disk under those files, a cap on memory, and a whole zone from `halden submit` during a fault.

## The changes to tests, judged

These are the changes from 18237112 to 57f9086b.

| change | finding |
| --- | --- |
| `Unrelease`, in the storms of faults | **It was less strict than L1.** It counted forgetful witnesses over all numbers, and excused a replica that had never stopped. 23df27c3 mends both. It still accepts a stop at any time, even before the first statement |
| L1 | It has grown. In seed 9480909 all witnesses went back, and the sole replica only lost power. The honest authority then stamped twice |
| `Inherited` | As strict about loss, since a serving replica must still have the change. **A little less strict about delay:** a new leader just before the lie also excuses a change that an earlier leader had passed over |
| `minorityLedLast`, `leadsAMinority` | They excuse only changes that were never confirmed. Since terms are compared, the excuse can outlast its reason. In about 155 storms it held beside another leader in three, while at most two statements were published |
| `excuseDependants` | As strict: the change must not fit the zone, and must fit after one that was dropped with it |
| `calm.go` | As strict: the operators do what they did, for F130, and ticks are timed from the first recovery |
| `deploy/`, `restore_test.go`, `served_test.go`, `testworld` | The assertions are the same or stricter |
| `layers_test.go` | Wider on purpose: `client` and the protocol may import `internal/bulk` |
| `checker/findings` | Stricter: the old seeds of F1790 and F1791 must pass, and each bug has a new seed that fails |
