# The check of the quick fail-over

**The question.** Do the promises hold with a successor that finishes its leader's work, standbys that deal batches, saved indexes, and changes in the statement after a handover? The check was made by someone who had written none of that.

**No confirmed change or order was lost, nothing was signed twice, and no wrong zone was published.** The known halt [F3322](bugs/F3322-an-order-waits-for-an-erased-certificate.md) showed again, and three runs were [late on full cores](#late-on-full-cores).
The check had six cores, which other work shared at a load of 50 to 440 on the 32, and for two minutes of over 2,000. So **it says little about time.**

## What is promised

D415 to D420 of [the list](../checker/promises/README.md) are new, and name their runs. The older rows that were played again are the brief's five promises, the rule for faults, and D18 on upgrades.

Each scenario and `ordeal` below had the independent recorder, and so had `hanging-agents` and `paged-zone`. `lab/upgrade/run` has only the lab's own check.
Scenarios have 104 witnesses, so that drafts go by the relays. From 826ed20a4 on, a script gave the lab's witnesses the ordinary priority in place of the lowest.

## The first pass

It followed the code as that changed: 10c2c1b51 (A), 826ed20a4 (B) and 7e00859a3 (C).

| run | at | result |
| --- | --- | --- |
| `successions`: 25 kills, cuts, wipes and rollbacks of the leader, from 350 ms before a tick to 190 after | A, B | held; the worst waits were 1,318 and 1,701 ms |
| `two-successions`: 18 pairs of faults, with five replicas | A, C | held; 2,244 and 1,217 ms |
| `false-alarms`: stalls and cuts of 200 to 550 ms | A, C | held; 1,275 and 1,222 ms |
| `stalls-around-the-tick`; `served-and-wiped` | C | held; 1,263 and 1,313 ms |
| `handovers-and-lost-disks`, with liars and three handovers | B | held |
| `dealers-under-fire`: six batches, and 600 changes a second for 20 s | A, B, C | **late** at A and B; held at C, 2,251 ms |
| `rolling` with 120 witnesses: 0.7.1, this release, back, and forth | A, B | **late** at A; held at B |
| `lab/upgrade/run` with 120 | C | held, and no tick was late |
| `ordeal` with 104: `releases,zones` 3826; `hasty` 3824; `keys,aimed` 3827 | B; C; C | held: 16,272, 44,610 and 22,776 confirmed changes, and 4 handovers |
| `ordeal` with 7: `keys,aimed` 3825 | C | held: 23,321 confirmed changes, and 9 handovers |
| `re-signings`: 150,000 signed delegations, and 11 versions with a fault in each | A | held: each was Knot's, record for record, and the log had no other zone |
| the same with 130,000, begun by 38943846 or by 0.7.1, and given back to it for the last version | B; C | held |
| `hanging-agents`, `readers-across-a-handover`, `long-false-ixfr` | B | held |
| 19 older runs by hand: agents, pages, archives, old and full disks, stamps and hand-downs | A, C | 18 held; `erased-certificates` is F3322 |

Five more runs show nothing. In two `ordeal`s the machine ran out of process ids, which ended two nodes and some clients' threads. The folders of one `ordeal` and one `re-signings` were deleted by mistake while they ran.
The first `re-signings` gave Knot too small a journal. `long-away` and one `handovers-and-lost-disks` were also stopped before their end, to move to a newer commit.

## The second pass, at 635c0e3f1

That is after the protocol's renames and its moves into packages. All 15 runs held, and no covered tick was late.

| run | result |
| --- | --- |
| `successions`; `two-successions` | the worst waits were 1,233 and 1,713 ms |
| `handovers-and-lost-disks` | three handovers. Two ticks took 3.3 and 3.4 s as all replicas were killed, which promise 5 does not cover |
| `rolling` with 120; `full-disks` with 20 | the versions were 7, 8, 7 and 8 |
| `ordeal` with 7: `keys,aimed` 3829 | 12,963 confirmed changes, and 6 handovers |
| `hanging-agents`, `readers-across-a-handover`, `long-false-ixfr`, `verified-zone`, `no-space`, `evidence-on-a-full-disk`, `fresh-evidence`, and the control of `erased-certificates` | held |
| a handover while witnesses hold evidence, and then a crash of all nodes | The evidence was still served. This script is not in the repository |

**The new paths were taken.** By the replicas' counters, successors resumed at least 11 rounds in the first two runs, and asked the relays for a lodging's tags in both.
**The check can fail.** With `believe_ixfr`, `long-false-ixfr` finds the false zones. The other new checks have had no planted fault.

## Late on full cores

| run | what happened |
| --- | --- |
| `dealers-under-fire` at A | 39 of 62 covered ticks were late, and the backlog had not drained after three minutes. Both checkers call its last 2,242 changes lost. They had been queued, and no receipt named a statement that lacked its change. Thirty witnesses had run for 41 s in all, and waited 4,381 s for a core |
| the same at B | 23 ticks were late, and every change came out. The lab had 0.4 of a core |
| `rolling` at A | 47 of 62 ticks were late, with witnesses at the lowest priority and a load of 180 |

The scenario and its seed were the same at C, where no tick was late. In the simulator at A none was late either. So starving is the likely cause, but no run had idle cores.

## A leader's death can cost a change a whole tick

The tick's own statement comes about 200 to 400 ms later than usual. But a change that was sent to the dead leader can miss that statement, and then waits about 1.2 s from its tick.
In `successions` at 635c0e3f1, 4 ticks waited over a second, among 25 faults. Faults that come every few seconds also keep standbys at their longer wait, so many of these successions began after 400 ms and not 150.

## Not checked

- At 635c0e3f1: `re-signings` with its older folders, `dealers-under-fire`, the stalls, and `ordeal` with over 100 witnesses.
- Runs of 2,000 processes, power cuts, pruning, versions of over 64 MiB, and a full disk during a large batch.
- The private log, the guard, and folders of versions 5 and 6.
- The other runs of `checker/promises`, and `checker/findings`.

The second fault of a pair in `two-successions` hits the successor only if the lab has already seen it lead. Nothing counted the hands that standbys dealt, or the statements after a handover that carried changes.
