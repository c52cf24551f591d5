# The check of one consensus

Someone who wrote none of [one consensus](one-consensus.md) played [the check of the promises](../checker/promises/README.md) against it, and then tried to break it with real processes.
**No run lost a confirmed change or order, gave a wrong answer or left evidence,** but for `silent-snapshot`, which is the limit F36.

The check is weaker than [the last](the-check-on-one-build.md) in two ways. It ran on several builds from 33e19706 on, while bugs were being fixed. And the machine did other work, with a load of 100 to 500 on 32 cores,
so nearly every run was starved. That excuses no wrong answer, but **it shows little about time. It must be repeated on one build, on an idle machine.**

## What is new

| run | what it does | outcome |
| --- | --- | --- |
| `last-replica` | kills, pauses and wipes two of three, with and without the leader. The third takes orders, and dies before the others return | the log goes on after 1.6 to 2.0 s |
| `simply-started` | four mixes of lost and old disks at all three | they publish after 1.2 to 2.1 s |
| `repeated-orders` | seven kinds of order at each replica, and again after the loss of all disks | held, since F1480 |
| `no-operator@40` | the first two in the lab, with delay and loss | none of 57 ticks late |
| four `tempest`s | 150 s of random faults that overlap: cuts that leave each replica its witnesses, one-way paths, paused leaders, old and lost disks, and witnesses that forget beside claims. One has handovers, one removals, and one 400 changes a second in bundles | ten plays, three of them before the record was judged rightly. None lost anything; one alone had 31,235 confirmed changes |
| two `…-witnesses-and-a-stamp` | only the drafts of seven moved or restored witnesses show a stamp | held |
| `paged-zone` | a zone of 38 MiB, with kills, lost and old disks, and damaged pages | no loss or wrong answer. The second play held. In the first the leaders kept changing, and one replica did not give its 52 proofs within 90 s |

In a tempest every try of a change may meet a fault, so there a change that is passed over is printed, and is no violation.

## What it found

| bug | found by | |
| --- | --- | --- |
| [F1502](bugs/F1502-the-last-replica-never-claimed.md): the last replica never claimed | `last-replica` | fixed |
| [F1503](bugs/F1503-a-new-log-closed-its-mirror.md): a witness panicked | `new-keys`, `damaged-witness` | fixed |
| a moved witness left its promise and drafts behind, and did not know | reading, after that panic | fixed |
| after thousands of refusals and a fail-over, changes without a date got 503 for ten minutes | `refusal-among-thousands` | fixed |
| a leader that had stalled renewed its ballot just as its successor took over, and both stepped down | `couriers`, `sudden-flood` | fixed |
| standbys kept a lossy leader, and one that lost what came in stayed for 18 s | `a-lossy-leader-is-late`, `deaf-leader` | fixed |
| [F1500](bugs/F1500-leaders-in-quick-succession-drop-waiting-changes.md): changes with an early receipt were dropped | `busy-shifts`, `flood-and-drain` | fixed |
| [F1501](bugs/F1501-a-claim-takes-no-courier.md): a claim takes no courier | `couriers-and-a-restart` | open |

**The lossy leader,** in the simulator, by seeds with a late tick:

| | late | the median seed's worst tick |
| --- | --- | --: |
| as first built | 24 of 60 | 2,758 ms |
| standbys shun a leader whose beats they miss | 7 of 413 | 1,577 ms |
| and that leader does not undo the hand-down | 0 of 413 | 1,589 ms |

Two guesses were wrong. To shun at 5 missed beats of 16, and not 6, deposed sound leaders on three continents. And a leader first counted its lost answers by the clock, so on starved cores
each stall was a loss, and one run had 180 ballots in four minutes. It now counts by the beats' numbers. That flapping is what showed F1500.

## Not settled

- `rolled-back-in-an-outage` was broken in all three plays, the last with room: the recorder got no full certificate of the last one or two statements before an outage. It held at d201303, and is broken too on the last Raft, so one consensus is not the cause. [No rule can give it](one-full-certificate.md#what-no-rule-can-give) before the outage ends, and the check now asks for it then.
- With the first way of counting losses, and at the highest load, `outage@40`, `outage+flood@40`, `slow-ticks@40`, `five-far-replicas@40`, `busy-shifts` and `flood-and-drain` had many late ticks. With the second way, and with room, `outage@40`, `slow-ticks@40` and `busy-shifts` held, and so did `upgrade`, `upgrade+flood@40`, `busy+flood@40`, `lossy-leader@40`, `sick-leader@40`, `last-replica` and `simply-started`.
  `five-far-replicas@40` then had one late tick of 130, at 3,359 ms. The two with floods were not played again.
- On starved cores `operate` had late full certificates and a late DNS server. Nothing was lost.
- `overdue`, `damaged-replica` and `moved-witnesses` held, and were broken in a second play at the highest load. The last takes every witness's ledger, so its old disks must be within a window of the head.
  In that play `last-replica` once took 39 s, while another network stood still too, and eleven runs could not be set up in time.
- `a-replica-away-in-the-worst-round`, in `checker/findings`, has a worst tick of 2,905 ms at c1bd47da, and of 3,282 at 10cad557.
- Not played: the groups `large`, `larger` and `hour`, the simulated runs, `same-release`, most of `wider`, and the runs that F78, F89 and F130 break. So no roster of over 400 has met rival leaders with real processes.

## Checks that were replaced

| check | it asserted | it now asserts |
| --- | --- | --- |
| `rebuild`, `five-lose-disks` | that the log waits, and names `--rebuild` | that it goes on by itself, with its orders |
| `rebuild-waits`, now `rebuild-with-old-disks` | that a rebuild waits for absent replicas, until `--gone` | that it loses no order without them, and lists those that were started |
| `retired-key`, and its twin | that nobody leads beside the thief | that the third leads, alone, and the thief does not |
| `replaced-disks` | that each new disk votes in an outage before the next goes | nothing of that: the disks go without a wait |
| `stamped`, for seven runs | that witnesses which sit out keep drafts | the same stamp, with witnesses that cannot write their mirrors |
| `long-submit` | 503 for a key that is forgotten | that, or the first receipt: keys are now kept for ten minutes, so the run may not reach the 503 |
| `cramped-replicas` | that a large change waits while no replica has room | it may be published at once; the rest is as it was |
| `signed-zones` | a refusal of one edit for its NSEC3 chain | the same, with `--serial keep` |
| `upgrade+flood@40` | a version that rises, falls and rises | the switch from version 6 |
| `status-says-all-is-well` | no "All is well" in a halt by lost disks | the same, with half of the witnesses away too |
| `amnesia-across-a-boot` | that F130 shows | nothing in CI: it shows only if few of the restored relays are among those whose disks fill. Three other cases show F130 |
