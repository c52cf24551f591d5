# The check of the promises

[The list](../checker/promises/README.md) says what is promised, and [`review/`](../checker/README.md#repeating-the-check) how to check it. This page has every run and its verdict, oldest first.

## At 8b69e1c

Each node was a process of its own, with its data on a disk (`no-space` uses small file systems in memory). The runs had six cores of a
machine that did other work too. **Starved** marks a run in which those were overloaded, so that replicas logged stalls of seconds or the
emulator fell behind. Each of those was played again with room, and held. Times are the worst wait of a covered tick.

### Can the checkers fail?

| | result |
| --- | --- |
| `go test -C checker ./...`, with its planted cases | passed, twice |
| the record of `smoke` (20 witnesses, held), spoiled with an acknowledgement that is in no statement, a head that goes back, and a second signature | it reported each |
| a second checker, from outside the repository, on a record spoiled with a second signature | it reported that |

### The lab, with the recorder attached

| scenario | witnesses | verdict |
| --- | --: | --- |
| `rolled-back-in-an-outage` | 20 | **broken, 2 of 2:** 13 and 16 reports of acknowledged changes lost, and later changes pass them. Two replicas were rolled back while the third, which had the changes, was paused |
| `forgetful-majority` | 20 | **broken, 2 of 2:** 3 acknowledged changes lost each time |
| `one-replica` | 20 | **broken:** 3 acknowledged changes and a full certificate lost |
| `mass-wipe` | 20 | **broken, 2 of 2:** with 7 wiped, nothing is published again |
| `barely-able` | 40 | **broken:** 12 late ticks, 4,771 ms |
| `handovers-under-fire`, 3 handovers, BIND | 30 | held once, 1,193 ms. **Broken once:** a signer that had left the roster said 503 after its restart |
| `handovers-and-lost-disks`, 3 handovers, BIND | 100 | **broken** in that same way, and in no other; 910 ms |
| `wild-clocks` | 30 | **broken:** one full certificate was never made, at a change of leader; 1,090 ms |
| `two-replicas-forget` | 20 | held, twice |
| `one-disk-at-a-time` | 20 | held, twice |
| `creeping-wipe` | 20 | held |
| `equivocate-and-forget` | 20 | held: no second signature. The log stops, as it is meant to |
| `clocks-years-off` | 20 | held, 708 ms |
| `witness-rollback-storm` | 40 | starved once; then held, 1,059 ms |
| `leader-carousel` | 40 | starved twice; then held, 898 ms. In both starved runs a replica that lagged gave 401 to a good token |
| `five-replicas-storm` | 30 | starved twice; then held, 1,665 ms |
| `full-disks` | 30 | starved twice; then held, 337 ms |
| `flood-and-drain`, with `--flood 3000` | 40 | starved once (6 late ticks, none of 51,961 changes lost); then held, 1,282 ms, with 53,165 changes acknowledged and 8,061 answers of 429 |
| `liars`, `busy-shifts` | 40 | held: 994 and 951 ms |
| `lying-authority`, `amnesia` | 20 | held: 568 and 571 ms |
| `checker/operate`, `signers 17`, 100 ms | 20 | held: 2 handovers, 185 zones from BIND, 6 redirections |
| `lab/upgrade/run` | 40 | held, 852 ms |

The other starved runs ended with up to several hundred changes that the checker calls lost. No later change had passed any of the recorder's, but those runs were not drained.

### The simulator

| scenario | witnesses | verdict |
| --- | --: | --- |
| `barely-able` | 100 | **broken:** 13 late ticks, 7,134 ms |
| `returning-on-slow-paths` | 20 | **broken, twice alike:** 18 late ticks, 16,571 ms |
| `returning-to-a-busy-zone` | 20 | **broken:** 7 late ticks, 8,864 ms. It held with 60 s away (2,598 ms), and with 110 s at 300 changes a second (961 ms) |
| `mass-wipe`, for 1,200 s | 20 | **broken:** nothing in 1,190 s |
| `mass-wipe`, with 601 and with 600 wiped | 2,000 | **broken** with 601; held with 600 |
| `five-relays`, 45 s | 2,000 | held, 259 ms |
| `witness-rollback-storm`, `leader-carousel`, `five-replicas-storm`, `full-disks` | 30 to 40 | held: 889, 848, 833 and 315 ms |

### `by-hand`, on `halden dev` with 10 witnesses

| check | verdict |
| --- | --- |
| `late-revoke` | **broken, 9 rounds of 9:** the revocation gets 200, and the token then publishes a change. The control round held |
| `revoked-token` | **broken, 2 of 2,** with a rollback: the revoked token works for good, and an added one is gone. Held with a wipe |
| `withdrawn-roster` | **broken, 2 of 2** |
| `stale-orders` | **broken, 3 of 3:** `roster withdraw` succeeds and the roster takes office; an added token does not work; a removed replica stays (2 of 2) |
| `silent-rollback` | **broken, 2 of 2:** two valid certificates at one number. Held when the restores were declared |
| `rollback-pending`, `rebuild-pending` | **broken, 2 of 2 each:** evidence against an honest authority; in the rebuild an acknowledged change is lost too |
| `rebuild` | **broken:** two lost disks stop the log until `--rebuild` (3 of 3); with all lost, an old change is published twice (2 of 2). With one sound replica nothing was lost |
| `paused-leader` | **broken, 3 of 3:** old heads and 404 for statements in every round, 404 for receipts in every run, and 401 for a good token in two runs. It never took a revoked token |
| `cut-off` | **broken, 3 of 3:** old heads, 404 for statements, and `/readyz` 200. Its answers about changes and tokens were right |
| `lone-signer` | **broken, 2 of 2:** 404 from a signer that is cut off |
| `retired-signer` | **broken, 2 of 2:** 503 for good. Held when it was restarted at once |
| `full-certificates` | **broken, 4 of 4:** 4 to 6 never made in 7 changes of leader; 6 of 6 lost that had been served just before all replicas crashed |
| `end-sit-out` | **broken, 2 of 2,** until an operator ends a sit-out |
| `flood` | held, twice. In the first, 983 changes waited when the flood ended, and all were out 33 s later, once and in order. An earlier form stopped after 45 s, with 117 still going out, since a statement takes one batch |
| `old-replica`, `empty-replica`, `old-witness` | held, twice each: 503 until they had caught up |
| `wipe-pending`, `restart-all`, `no-space`, `damaged-witness`, `damaged-replica`, `evidence`, `stale-zone`, `killed-follower` | held, twice each. A damaged `identity` file stops the node, with a message |
| `readme`, `tools`, `gate`, `policy`, `consent`, `unbound`, `replace-replica`, `new-keys`, `tls` | held, twice each |

Not counted above, since the script was at fault: the first runs of `tools`, `revoked-token`, `old-replica`, `empty-replica`, `old-witness`, `no-space`,
`late-revoke` and `replace-replica`, and three of `unbound`.

### With checkers from outside the repository

| run | witnesses | verdict |
| --- | --: | --- |
| 120 s of random kills, pauses, cuts, wipes and rollbacks, one about every 3 s, at intervals of 250 ms, 1 s and 100 ms; then the whole log from every node | 20 | held, three times: 5,677 changes acknowledged, each published once. Twice a replica said 404 of a number that was 1 to 2 s old |
| a quarter killed, an outage, and everything restarted | 40 | held |

### The whole check at once

The group `core`, on 32 cores with nothing else running: 631 s; 44 runs held and 24 were broken.

Broken: `rolled-back-in-an-outage`, `forgetful-majority`, `one-replica`, `mass-wipe`, `barely-able`, `handovers-under-fire`, `handovers-and-lost-disks`;
by hand `paused-leader`, `cut-off`, `lone-signer`, `retired-signer`, `revoked-token`, `late-revoke`, `stale-orders`, `withdrawn-roster`, `rollback-pending`,
`rebuild-pending`, `rebuild`, `silent-rollback`, `full-certificates`, `end-sit-out`; simulated `barely-able`, `returning-on-slow-paths`, `returning-to-a-busy-zone`.

The runs with 2,000 processes are in F84 of the findings.

## At 28af9af, before this round's fixes

That is 8b69e1c with lean segments and the other work that came after it. The machine was shared with much other work: 27 to 95% busy, with the emulator at most 9 ms late at p99.
A star marks a run of the lab that counts as starved, at 85% or more. Only one of those had a late tick, and that one is late in the simulator too.

### The 68 runs of `core`, with the checker and scripts of 8b69e1c

On two lanes they took 2,284 s. **44 held and 24 were broken.** `operate` could not be built at first, for want of a module, and held when it was played later.

| broken | how |
| --- | --- |
| `simulated-returning-to-a-busy-zone` | 12 late ticks, 13,617 ms; it was 8,864 (F90) |
| `retired-signer` | 503 for good (F25) |
| `handovers-under-fire` | a signer that had left said 503 (F25) |
| `clocks-years-off` | 7 full certificates lost (**F182**) |
| `rolled-back-in-an-outage` | 14 acknowledged changes lost (F13) |
| `mass-wipe` | the log stops (F78) |
| `barely-able`\* | 13 late ticks, 4,667 ms (F89) |
| `forgetful-majority` | 4 acknowledged changes lost (F13) |
| `one-replica` | 3 acknowledged changes lost (F13), and full certificates (**F183**) |
| `paused-leader` | old heads, 404, a revoked token listed (F20) |
| `cut-off` | old heads, 404, ready (F20) |
| `lone-signer` | 404 (F25) |
| `revoked-token` | a rollback undoes both orders (F6) |
| `full-certificates` | 7 never made, 3 of 3 lost in a crash (F26) |
| `rebuild-pending` | evidence against an honest authority, and a change lost (F18, F13) |
| `rollback-pending` | evidence against an honest authority (F18) |
| `rebuild` | two lost disks wait for `--rebuild`; an old change is published twice (F4) |
| `silent-rollback` | two valid certificates (F36) |
| `end-sit-out` | the log waits for an operator (F78) |
| `withdrawn-roster` | the proposal is back (F6) |
| `stale-orders` | orders confirmed and not done (F5) |
| `late-revoke` | 3 rounds of 3 (F5) |
| `simulated-barely-able` | 14 late ticks, 10,973 ms; it was 7,134 (F89) |
| `simulated-returning-on-slow-paths` | 15 late ticks, 13,676 ms (F83) |

Held: `operate`, `simulated-five-relays`, `upgrade`, `damaged-witness`, `damaged-replica`, `flood`, `flood-and-drain`, `handovers-and-lost-disks`, `leader-carousel`, `five-replicas-storm`, `full-disks`, `witness-rollback-storm`, `wild-clocks`, `one-disk-at-a-time`, `two-replicas-forget`, `creeping-wipe`\*, `equivocate-and-forget`\*, `liars`\*, `busy-shifts`, `lying-authority`, `amnesia`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `old-replica`, `empty-replica`, `old-witness`, `evidence`, `wipe-pending`, `no-space`, `stale-zone`, `unbound`, `replace-replica`, `killed-follower`, `new-keys`, `tls`, `simulated-leader-carousel`, `simulated-full-disks`, `simulated-witness-rollback-storm`, `simulated-five-replicas-storm`.

Against 8b69e1c, `handovers-and-lost-disks` held and `clocks-years-off` did not. Both depend on what the recorder happens to ask.

### What then changed in the check

- **No exception.** No run has violations that are expected. A fault no longer excuses a 404, a 401 for a good token, or the loss of a full certificate.
- **New rules.** A confirmation names its statement. A replica gives no head that was passed 3 s before, and denies no receipt. Later changes go on. Each has planted violations.
- **Load that does not wait.** The recorder skipped changes once 200 were open, its flood came from 256 senders, and `by-hand`'s writer sent one change at a time and gave up after 1 s. With answers that take a second or two, all three would have dwindled. So would the approvals of a handover.
- **No check is passed by an answer that never comes.** `revoked-token`, `withdrawn-roster`, `late-revoke`, `stale-orders`, `stale-zone`, `rebuild` and the three `-pending` checks judged only what had been confirmed. Now what is in doubt is repeated until it is confirmed, and the fault or the judgement follows.
- **Three were loosened after they had failed,** as the check's own faults. `moves` gave a replica 20 s for its first head even where its check allowed 60, and a rebuild now takes 22 to 28 s to recall 1,600 to 2,300 statements. A repeated revocation may say 404, and is then held to that.
  `bad-transfers` compares zones without their serials, which may be ahead after a change by hand.

A second reader judged the three checks that were loosened after they had failed. A revocation that is answered with 404 is held to that, which is as strict.
`moves` again has the same time in all as before, however that is divided. Zones are again compared with their serials, and `bad-transfers` names the one that it expects after a change by hand.

### The new runs, and others with the new checker

| run | verdict |
| --- | --- |
| `large-changes` | **broken:** confirmed changes are never published (F1) |
| `late-copies-paused` | **broken:** refused changes are published, and confirmed ones twice (F3, F4) |
| `late-copies-cut` | **broken:** only the repeat after 70,000 others (F4) |
| `ancient-disks` | **broken:** published twice, and the zone goes back (F14) |
| `mixed-zones` | **broken** in all three ways (F2) |
| `stale-additions`, `stale-roster` | **broken** (F5; F48) |
| `pruned-rebuild` | **broken:** it never ends (F59) |
| `old-resolver` | **broken** (F38, F39) |
| `bad-transfers` | **broken** after a change by hand (F44). The three bad transfers published nothing |
| `retired-key-and-disk` | **broken, 2 of 2** (**F180**) |
| `sudden-flood` | **broken** (**F181**) |
| `stranded-full-certificates`, `fresh-evidence` | **broken** (**F184**; **F185**) |
| `long-absences`\*, `batches-under-fire`, `operate`\*, `members@10`, `policies` | **broken:** old heads, 404 or 401 from replicas that lagged (F20), and full certificates (F26). The first also called a change stuck which the recorder had sent to the paused replica five times; it now takes them in turn |
| `rebuild@10` | **broken:** 29 full certificates lost (**F183**) |
| `outage+flood@40` | **broken** at 88dc0f8, a few commits on: 23 late ticks (**F181**). With the earlier recorder it held |
| `replaced-disks`, `retired-key`, `agent`, `awkward-networks`, `power-cuts`, `disk-growth` (359 bytes), `changes-after-a-rebuild`, `registry` | held |

Not counted, since the script was at fault: the first runs of `awkward-networks`, `bad-transfers`, `late-copies-paused`, `retired-key`, `ancient-disks`, `disk-growth` and `same-release`.
Nine of the adapted checks and four others were played just after the move, at 31fe9a6, with the verdicts that they have above.

## While the fixes came in

These were played to try the check against the new tree, and are no whole check of any commit.

| commit | held | broken |
| --- | --- | --- |
| 23c2025, before the new write path | `tools`, `policy`, `lone-signer`, `full-certificates`, `rebuild-pending`, `unbound`, `old-resolver`, `power-cuts`, `awkward-networks`, `agent` | `handovers-under-fire` (F130: the log stops for good; F184), `clocks-years-off` (F182), `rollback-pending` (F18), `evidence` (F185), `silent-rollback` (F36), `end-sit-out` (F78), `retired-key-and-disk` (F180), `bad-transfers` (the check's fault), `stale-roster` (F48), `pruned-rebuild` (F59), `members@10` (F20) |
| the same | `same-release` | `one-replica` (F13, F183, F187), `rebuild@10` (F13) |
| cd4fb96, with the new write path | `gate`, `consent`, `restart-all`, `old-replica`, `checker`, `empty-replica`, `wipe-pending`, `stale-zone`, `no-space`, `withdrawn-roster`, `replace-replica`, `late-revoke`, `new-keys`, `replaced-disks`, `mixed-zones`, `stale-additions` | `cut-off` (F186), `paused-leader` (F186), `stale-orders` (unplayed: the check's fault), `rebuild` (waits for `--rebuild`, and the check's fault), `revoked-token` (the check's fault), `sudden-flood` (F181), `ancient-disks` (the check's fault) |
| the same | `rolled-back-in-an-outage`, `flood`, `late-copies-paused`, `large-changes`, `members@10` | `one-replica` (F183, F187), `long-absences` (F186), `outage+flood@40` (F181), `upgrade+flood@40` (8 late ticks, 5,353 ms, in a flood at 78% busy; cause not found) |
| 6f51c51 | `revoked-token`, `stale-orders`, `late-revoke`, `bad-transfers`, `late-copies-cut`, `pruned-rebuild`, `operate`, `ancient-disks`, `policies`, `registry` | `rebuild` (waits for `--rebuild`), `stale-roster` (F188), `batches-under-fire` (F184, F186, F187) |
| c01148e | `failover` with a handover at 40 | `handover+flood@40` (F181), `witness-rollback-storm` (F130: the log stops for good) |
| 19320a5 | `equivocate-and-forget`, `leader-carousel`, `clocks-years-off`, `wild-clocks`, `liars`, `lying-leader@40`, `lying-authority`, `forgetful-majority` | `full-disks` (F187), `one-disk-at-a-time` (F186, F187), `rebuild@10` (F189, F183, and a token lost with all disks), `sick-leader@40` (F187) |
| 19320a5 | | `changes-after-a-rebuild` (F189) |

## After this round's fixes

Someone who wrote neither the fixes nor the checker played all 121 ordinary runs: **89 held, 32 were broken, and none was unplayed.** The group `large` is not among them.
Of the 111 promises, 72 held, 20 were broken in a run, 17 more are broken by an open bug that no run met, and 2 were not checked.

The machine was shared, and for lack of time the check itself used 6 to 12 lanes, which was too many. For minutes the load was 130 to 290, up to 38% of the time was stolen, and replicas stalled for up to 5 s.
A star marks a starved run. That excuses a late tick which the simulator does not confirm, and no wrong answer: it is how F270 showed.

### At 20b754f: 77 held, 22 broken

| broken | late ticks, and the worst | why |
| --- | --- | --- |
| `simulated-returning-to-a-busy-zone` | 10 of 175, 11,694 ms | F90 |
| `flood-and-drain` | 28 of 150, never served | **F270:** old heads |
| `handovers-under-fire`\* | 48 of 75, never served | F130: the log stops |
| `handovers-and-lost-disks`\* | 18 of 107, 17,627 ms | F130; the simulator confirms 2 of them |
| `leader-carousel`\* | 39 of 83, 41,965 ms | **F270:** old heads and 404; one full certificate had not come |
| `five-replicas-storm`\* |  | **F270:** old heads and 404; early receipts that were not drained |
| `full-disks`\* | 6 of 26, 9,661 ms | **F270:** old heads and 404 |
| `witness-rollback-storm` | 53 of 75, never served | F130: the log stops |
| `mass-wipe` |  | F78: the log stops |
| `barely-able` | 12 of 100, 4,818 ms | F89, in the simulator too |
| `one-replica` |  | F183: full certificates are lost |
| `rebuild` |  | **F271:** two lost disks wait for `--rebuild` |
| `rollback-pending`\* |  | F18: evidence against an honest authority |
| `silent-rollback` |  | F36: two valid certificates at one number, and a published change is gone |
| `end-sit-out` |  | F78: the log waits for an operator |
| `simulated-barely-able` | 12 of 100, 3,430 ms | F89 |
| `simulated-returning-on-slow-paths` | 7 of 70, 7,082 ms | F83 |
| `simulated-witness-rollback-storm` | 57 of 75, never served | F130: the log stops |
| `long-absences`\* | 3 of 190, 3,487 ms | only late, and on time in the simulator |
| `batches-under-fire`\* | 9 of 23, 45,124 ms | **F270:** old heads |
| `changes-after-a-rebuild`\* |  | **F272:** changes wait for 30 s |
| `registry-unbound`\* |  | the checker's fault: it asked for a full certificate just once, 0.1 s after the first, when a stall had changed the leader |

Held: `upgrade`\*, `operate`, `simulated-five-relays`, `damaged-witness`, `damaged-replica`, `retired-signer`, `flood`\*, `wild-clocks`, `clocks-years-off`, `one-disk-at-a-time`, `two-replicas-forget`, `rolled-back-in-an-outage`, `creeping-wipe`, `equivocate-and-forget`, `liars`, `busy-shifts`, `lying-authority`, `amnesia`, `forgetful-majority`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `paused-leader`, `cut-off`, `old-replica`, `empty-replica`, `old-witness`, `lone-signer`, `full-certificates`\*, `revoked-token`\*, `rebuild-pending`\*, `wipe-pending`, `evidence`, `no-space`, `stale-zone`, `withdrawn-roster`, `stale-orders`, `late-revoke`, `unbound`\*, `killed-follower`, `replace-replica`, `new-keys`, `tls`, `simulated-leader-carousel`, `simulated-five-replicas-storm`, `simulated-full-disks`, `late-copies-paused`\*, `late-copies-cut`\*, `same-release`\*, `bad-transfers`\*, `large-changes`\*, `old-resolver`\*, `power-cuts`\*, `pruned-rebuild`\*, `ancient-disks`\*, `replaced-disks`\*, `disk-growth`\*, `mixed-zones`\*, `retired-key`\*, `retired-key-and-disk`\*, `sudden-flood`\*, `stranded-full-certificates`\*, `fresh-evidence`\*, `awkward-networks`\*, `agent`\*, `stale-additions`\*, `stale-roster`\*, `operate-unbound`\*, `registry`\*, `members@10`\*, `rebuild@10`\*, `policies`\*, `handovers@100`\*.

### At 7ef3e53: 12 held, 10 broken

| broken | late ticks, and the worst | why |
| --- | --- | --- |
| `five-far-replicas@40` | 2 of 130, 4,106 ms | only late, and on time in the simulator; see F89 |
| `busy-amnesia+flood@40`\* | 83 of 112, never served | **F270:** old heads; one full certificate had not come; early receipts that were not drained |
| `one-replica@40`\* |  | F183: full certificates are lost |
| `busy-amnesia@40`\* | 82 of 112, never served | **F270:** old heads and 404; 503 for over 15 s; early receipts that were not drained |
| `all-at-once@40`\* | 6 of 228, 3,663 ms | only late, and on time in the simulator |
| `slow-witnesses@40`\* | 7 of 85, 5,581 ms | only late, and on time in the simulator |
| `busy+flood@40`\* | 49 of 70, never served | **F270:** old heads; early receipts that were not drained |
| `false-holders@40`\* | 100 of 100, never served | **F270:** old heads and 404; two changes were passed over for 20 s; one full certificate had not come; early receipts that were not drained |
| `upgrade+flood@40`\* | 8 of 62, never served | **F270:** an old head and a 404 |
| `handover+flood@40`\* | 4 of 70, 5,900 ms | only late; not simulated |

Held: `outage@40`, `outage+flood@40`, `slow-ticks@40`, `follower-faults@40`, `sick-leader@40`, `outage-with-amnesia@40`\*, `lossy-leader@40`\*, `lying-authority@40`\*, `forgetful-majority@40`\*, `lying-leader@40`\*, `churn@40`\*, `mixed-liars@40`\*.

### The late ticks, in the simulator

These were on time: `flood-and-drain` (at 20b754f and 9a85e3c), `five-replicas-storm` (likewise), `leader-carousel` and `full-disks` (20b754f), and at 7ef3e53 `long-absences`, `batches-under-fire` and, with 40 witnesses,
`five-far-replicas`, `all-at-once`, `slow-witnesses`, `busy-amnesia`, `busy` and `false-holders`. It does not play the recorder's flood. `handovers-and-lost-disks` had two late ticks, the worst at 4,314 ms.

### Played again at 9a85e3c, with the fix of F270: 7 held, 4 broken

| broken | late ticks, and the worst | why |
| --- | --- | --- |
| `flood-and-drain`\* | 139 of 150, never served | **F273:** 4 old heads; one full certificate had not come; 7 changes that got 429 were published, by the recorder's fault |
| `leader-carousel`\* | 3 of 83, 4,524 ms | only late; on time in the simulator at 20b754f |
| `five-replicas-storm`\* | 90 of 153, never served | **F273:** an old head. **F274:** 404 for a full certificate |
| `full-disks`\* |  | **F273:** an old head |

Held: `batches-under-fire`\*, `busy-amnesia+flood@40`\*, `busy-amnesia@40`\*, `busy+flood@40`\*, `false-holders@40`\*, `upgrade+flood@40`\*, `handover+flood@40`.

Those were the runs that had shown F270, and `handover+flood@40`. Their first verdicts stand.

### Faults of the checker, since mended

- **Early receipts count as acknowledged.** The lab's clients ask for a receipt without a number, which promises nothing. If a starved run ends before its backlog is out, both checkers call those changes lost. No change that had been confirmed with a number was missing.
- **The recorder sends twice, unseen.** A replica keeps 2,048 connections for a token, and closed some in the flood. Go's client then sent those changes again, and only the second answer, 429, was recorded. The replica's log has both copies.
- **A full certificate is demanded at once,** if the recorder happens to ask only once.

## At 7048615

That is the product of 8fbd0fd, with those three faults mended by someone who has written no fix:

- A run that ends with a backlog goes on without load, for up to 3 minutes. An overdue change that comes out then is *late*, and one that does not is *lost*. Both are violations, and nothing that comes out then makes up for a stall.
- Each try of the recorder is an exchange of its own.
- The recorder asks again for a full certificate. The rule that judges the answers is unchanged.

All 121 runs were played once, on 6 lanes, in 2,116 s: **84 held, 37 were broken, and none was unplayed.** No change that had been confirmed with a number was missing. One bug is new: **F380**.

Other work shared the 24 cores, and kept them nearly full. During the last 23 runs, which are those with `@40` and `@100`, it left so little that replicas stalled for up to 13 s. Those verdicts stand, but their times say little.
Each of their scenarios with late ticks was on time in the simulator, which plays no flood, handover or upgrade (`rolling` was not simulated). Wherever the record shows who had it, a statement that a replica denied had been served by witnesses only, which is F273.

| broken | late ticks, and the worst | why |
| --- | --- | --- |
| `silent-rollback` | | F36: two valid certificates, and a published change is gone |
| `rollback-pending` | | F18: evidence against an honest authority |
| `one-replica`, `one-replica@40` | | F183: full certificates are lost |
| `forgetful-majority@40` | | one 404 for a full certificate after all three were rolled back; it was served again later (F183, F274) |
| `five-replicas-storm`, `lossy-leader@40` | | F274: 27 violations, and one |
| `full-disks` | | F273: two old heads |
| `mass-wipe`, `end-sit-out` | | F78: the log stops |
| `rebuild` | | F271 |
| `witness-rollback-storm`, `simulated-witness-rollback-storm` | 60 and 57 of 75, never served | F130: the log stops |
| `handovers-under-fire` | 44 of 74, never served | F130, in the simulator too |
| `handovers-and-lost-disks` | 51 of 107, never served | F130: with its handovers the log stops, where the simulator has two late ticks |
| `barely-able`, `simulated-barely-able` | 12 of 100 each, 4,094 and 3,430 ms | F89 |
| `simulated-returning-on-slow-paths` | 7 of 70, 7,082 ms | F83 |
| `simulated-returning-to-a-busy-zone` | 9 of 175, 11,109 ms | F90 |
| `flood-and-drain` | 6 of 150, 14,255 ms | **F380.** Its backlog of 2,806 drained in 18 s |
| `leader-carousel` | 1 of 83, 4,519 ms | only late, at a moment when that run was late too; on time in the simulator |
| `slow-ticks@40`, `outage@40`, `lying-leader@40` | 2 of 20, 19 of 71 and 7 of 40; 20,849 ms | only late |
| `mixed-liars@40` | 6 of 70, 5,615 ms | late; a full certificate had not come after 5 s |
| `handovers@100`, `follower-faults@40`, `churn@40`, `handover+flood@40` | 18 of 150, 16 of 95, 35 of 181 and 12 of 70; 23,626 ms | F273 |
| `all-at-once@40` | 100 of 228, 36,541 ms | F273; a full certificate was given up after 5 s |
| `five-far-replicas@40` | 47 of 130, 27,997 ms | F273, F274 |
| `upgrade+flood@40` | 35 of 62, 20,370 ms | F273; 96 changes were late, and none lost |
| `outage+flood@40` | 45 of 71, 53,665 ms | 503 for over 15 s after the restart of all |
| `false-holders@40` | 76 of 100, 123 s | F380; F273; 503 for two full certificates for 5 s; 1,602 changes were late, and none lost; 7 were passed over for 20 s |
| `busy+flood@40` | 70 of 70, 219 s | F380; F273, for 42 s; 503 for over 15 s; 33 changes were passed over for 20 s. It ended with 5,059 unpublished, none of them overdue |
| `busy-amnesia@40` | 112 of 112, never served | F380; F273, for 33 s; 503 for over 15 s. **It did not drain:** 107 early receipts count as lost |
| `busy-amnesia+flood@40` | 34 of 112, 109 s | the same. **It did not drain** in 3 minutes, in which its backlog fell from 8,068 to 4,257: 1,532 count as lost |

The two runs of `busy-amnesia` leave open whether those changes were late or lost. The long 503s, and the changes that were passed over, were not traced beyond the stalls.

Held: `upgrade`, `operate`, `simulated-five-relays`, `damaged-witness`, `damaged-replica`, `retired-signer`, `flood`, `wild-clocks`, `clocks-years-off`, `one-disk-at-a-time`, `two-replicas-forget`, `rolled-back-in-an-outage`, `creeping-wipe`, `equivocate-and-forget`, `liars`, `busy-shifts`, `lying-authority`, `amnesia`, `forgetful-majority`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `paused-leader`, `cut-off`, `old-replica`, `empty-replica`, `old-witness`, `lone-signer`, `full-certificates`, `revoked-token`, `rebuild-pending`, `wipe-pending`, `evidence`, `no-space`, `stale-zone`, `withdrawn-roster`, `stale-orders`, `late-revoke`, `unbound`, `killed-follower`, `replace-replica`, `new-keys`, `tls`, `simulated-leader-carousel`, `simulated-five-replicas-storm`, `simulated-full-disks`, `late-copies-paused`, `late-copies-cut`, `long-absences`, `batches-under-fire`, `same-release`, `bad-transfers`, `large-changes`, `old-resolver`, `power-cuts`, `pruned-rebuild`, `ancient-disks`, `replaced-disks`, `disk-growth`, `mixed-zones`, `retired-key`, `retired-key-and-disk`, `sudden-flood`, `stranded-full-certificates`, `fresh-evidence`, `changes-after-a-rebuild`, `awkward-networks`, `agent`, `stale-additions`, `stale-roster`, `operate-unbound`, `registry`, `registry-unbound`, `members@10`, `rebuild@10`, `policies`, `sick-leader@40`, `outage-with-amnesia@40`, `lying-authority@40`, `slow-witnesses@40`.

**Changed afterwards.** The recorder asks for a full certificate for 10 s, not 5: one that its leader left open comes 6 to 8 s late (F26). And `busy` now counts only the cores that the check may use:
with 24 of 32 full it said 75%, and so marked too few runs as starved.

**A second reader's verdict on these changes.**

- **Draining is as strict.** Every change that was called lost is still a violation, as late or as lost, and neither checker lets a statement of the drain excuse a stall.
- **An exchange for each try is stricter,** and so is asking again: each answer is judged. `busy` changes no verdict.
- **The wait of 10 s was weaker.** The lab had always given a full certificate 5 s, and the rule had no limit but that wait. It applies only where no replica has a fault, so the two runs were no false alarms: a leader was lost for no fault, and a full certificate came late.
  The limit of 5 s is now in the rule (`fullDue` in `checker/check/full.go`), with a planted violation. The recorder still asks for 10 s, which only tells late from lost. Both verdicts stand.

The tests of `cmd/halden-lab` pass with these changes.

## At 7fc872c

Someone who had written no fix played all 127 ordinary runs, on 5 lanes and 12 cores, in 2,323 s: **96 held, 28 were broken, and 3 were unplayed.** The group `large` is not among them.
Among those, only F36 lost anything or gave a wrong answer. The list gained D82 to D111, and the check 35 runs, which found two new bugs.
Of the 141 promises, 113 held, 17 were broken in a run, 4 more are broken by an open bug that no run met, and 7 were not checked.

The new runs were being tried on the same cores, so those were often full for half a minute in a run that has no star. A star marks a starved run.
Each run that was late with no open bug of its own was played again on 3 lanes and 8 cores. Its first verdict stands.

| broken | late ticks, and the worst | why | with room |
| --- | --- | --- | --- |
| `flood-and-drain` | 30 of 150, 33,062 ms | F380: changes and one full certificate were late too | held |
| `handovers-under-fire` | 48 of 74, never served | F130: the log stops |  |
| `handovers-and-lost-disks`\* | 33 of 107, never served | F130: the log stops |  |
| `five-replicas-storm` | 9 of 96, never served | F130: the log stops. Once a 503 as in the next row |  |
| `five-replicas-storm-in-one-boot`\* |  | a replica without a fault said 503 of two full certificates, for 5 to 6 s: see below | held |
| `mass-wipe` |  | F78: the log stops |  |
| `barely-able` | 13 of 100, 5,235 ms | F89 |  |
| `amnesia` | 19 of 143, 20,338 ms | F130 |  |
| `silent-rollback-across-a-boot` |  | F36: two valid certificates, and a published change is gone |  |
| `end-sit-out` |  | F78: the log waits for an operator |  |
| `simulated-barely-able` | 12 of 100, 4,902 ms | F89 |  |
| `simulated-five-replicas-storm` |  | F130: the log stops |  |
| `simulated-witness-rollback-storm` | 57 of 75, never served | F130: the log stops |  |
| `long-absences` | 25 of 190, 16,753 ms | only late | held |
| `batches-under-fire` | 1 of 23, 43,735 ms | only late: the tick slipped into a pause of three replicas, at a moment when `long-absences` was late too | held |
| `outage+flood@40`\* | 3 of 71, 5,193 ms | only late | held |
| `five-far-replicas@40`\* | 17 of 130, 5,472 ms | only late | held |
| `follower-faults@40`\* | 2 of 95, 3,386 ms | only late | held |
| `sick-leader@40`\* | 1 of 125, 3,713 ms | only late | held |
| `busy-amnesia+flood@40`\* | 111 of 112, 91,120 ms | F380: changes and five full certificates were late too, and three witnesses were left out of four in a row | held |
| `lossy-leader@40`\* | 1 of 31, 3,039 ms | F453 | **broken:** 1 of 31, 3,156 ms |
| `churn@40` | 2 of 157, 3,336 ms | only late | held |
| `busy-amnesia@40`\* | 72 of 112, 69,012 ms | F380: changes and one full certificate were late too | held |
| `all-at-once@40`\* | 2 of 228, 3,324 ms | only late | held |
| `slow-witnesses@40`\* | 1 of 85, 3,131 ms | only late | held |
| `busy+flood@40`\* | 64 of 70, 69,707 ms | F380: five full certificates were late too, and a replica lacked one that was served | held |
| `false-holders@40` | 1 of 100, 3,470 ms | only late | held |
| `upgrade+flood@40` | 4 of 62, 5,586 ms | only late | held |

`lossy-leader@40` was then played twice alone, and held with 2,847 and 1,643 ms. So its tick at 13 s was late in two runs of four, where F453 speaks of one in a hundred, from the simulator.
The scenarios of all that were played again were on time in the simulator, which plays no flood. `rolling` was not simulated, and `five-replicas-storm` only across a boot. Every backlog drained, and no change was lost.

**The 503s** are the case of F274: two replicas of five are cut off just as they have served a full certificate. The third now says 503, as that fix intends, and has it 6 s later.
The checker excuses that only at a replica that has had a fault, and the specification names only a leader's death and a lost disk. The rule is unchanged.

| unplayed | why | played again |
| --- | --- | --- |
| `witness-rollback-storm` | a faulty draft of a new run killed one of its witnesses, by a process id that had been used again | **broken,** 60 of 75, never served. F130: the log stops |
| `evidence`, `fresh-evidence` | since the fix of F18, replicas on old disks no longer stamp twice | held. Seven witnesses now lose their drafts too; what is demanded is the same |

A second reader judged that change, which is in f8a299d: **both runs are as strict as before.** No line that they demand and no limit has changed, only the way to two stamps at one number.
That way now checks that the first statement was stamped, which the old one took for granted. If no witness comes to hold evidence, a run is unplayed and cannot hold, as before.
What they no longer meet, a second stamp from old disks of the replicas alone, is now a fault, and `rollback-stamped` demands that it does not happen.

Held: `upgrade`, `operate`, `simulated-five-relays`, `simulated-returning-to-a-busy-zone`, `damaged-witness`, `damaged-replica`, `retired-signer`, `flood`\*, `handovers-under-fire-in-one-boot`\*, `handovers-and-lost-disks-in-one-boot`\*, `leader-carousel`, `full-disks`\*, `witness-rollback-storm-in-one-boot`\*, `wild-clocks`, `clocks-years-off`, `one-disk-at-a-time`, `two-replicas-forget`, `rolled-back-in-an-outage`, `creeping-wipe`, `equivocate-and-forget`, `liars`, `busy-shifts`, `lying-authority`, `amnesia-in-one-boot`, `forgetful-majority`, `one-replica`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `paused-leader`, `cut-off`, `old-replica`, `empty-replica`, `old-witness`, `lone-signer`, `full-certificates`, `revoked-token`, `rebuild`, `rebuild-pending`, `rollback-pending`, `wipe-pending`, `silent-rollback`, `no-space`, `stale-zone`, `withdrawn-roster`, `stale-orders`, `late-revoke`, `unbound`, `killed-follower`, `replace-replica`, `new-keys`, `tls`, `simulated-returning-on-slow-paths`, `simulated-leader-carousel`, `simulated-full-disks`, `late-copies-paused`, `late-copies-cut`, `same-release`, `bad-transfers`, `large-changes`, `old-resolver`, `power-cuts`\*, `pruned-rebuild`\*, `ancient-disks`, `replaced-disks`\*, `disk-growth`, `mixed-zones`, `retired-key`, `retired-key-and-disk`, `sudden-flood`, `stranded-full-certificates`, `changes-after-a-rebuild`, `awkward-networks`, `agent`, `stale-additions`, `stale-roster`, `operate-unbound`, `registry`, `registry-unbound`, `members@10`, `rebuild@10`, `policies`\*, `handovers@100`\*, `outage@40`\*, `slow-ticks@40`\*, `outage-with-amnesia@40`\*, `lying-authority@40`\*, `forgetful-majority@40`, `one-replica@40`, `lying-leader@40`, `mixed-liars@40`\*, `handover+flood@40`\*.

### The new runs

They have the requests and faults behind F6, F35, F42, F43, F75, F120, F122, F125, F140 and many of the bugs from F183 on, which no run had met.
Since statements are lodged, the three runs `…-pending` mostly leave only a draft with the silent witnesses. They stay, and `rebuild-stamped` and `rollback-stamped` leave a stamped statement.

They were played with `evidence` and `fresh-evidence`, on 4 lanes and 4 cores: 33 held, 3 were broken, and one was unplayed.

Held: `evidence`, `fresh-evidence`, `orders-and-all-disks`, `orders-and-a-new-key`, `orders-in-an-outage`, `forged-approval`, `deposits`, `rebuild-stamped`, `rollback-stamped`, `removed-and-running`, `one-of-two-replaced-by-a-stranger`, `newcomer-not-running`, `grown-from-one`, `five-lose-disks`, `two-lost-disks`, `refusal-and-an-outage`, `refusal-and-old-disks`, `refusal-and-lost-disks`, `refusal-among-thousands`, `refusal-in-an-outage`, `lost-receipt`, `unheard-holders`, `stopped-roster`, `mirrors`, `old-exports`, `evidence-on-a-full-disk`, `long-away`\*, `slow-readers`\*, `shared-mark`\*, `shared-handover`\*, `lied-to-resolver`\*, `odd-records`\*, `last-with-history`\*.

`pruning-a-full-disk`\* was unplayed, since its log grew too slowly, and held alone. While they were being written, each was tried once or twice with the same verdict, but for `last-with-history`, which was broken, and two that were not tried before.
Not counted, since the script was at fault: the first tries of `mirrors`, `old-exports`, `stopped-roster`, `lost-receipt` and `refusal-and-lost-disks`, and two of `refusal-among-thousands`.

### Two new bugs

- **The last replica with the whole log could leave** (F398). `last-with-history-in-a-restart`\* was broken: with the newcomer down for a moment, the removal took effect, and old statements were then gone for good.
  `last-with-history` was broken once in two, with no fault, when the removal came within a keepalive of the newcomer's vote. A script that repeats that step showed it in 2 tries of 87, and the restart in 2 of 2. With the fix, at 0cc0e4f, both runs held, as did `evidence`, `rollback-stamped`, `lost-receipt`, `refusal-and-old-disks` and `refusal-and-lost-disks`.
- **A halt after a replica was added back.** `one-of-two-replaced` and `one-of-two-replaced-and-running` were broken, twice each. One of two replicas is replaced by an address that was once removed, and the other gets a disk from between.
  That disk hears the newcomer only on the word of the replica that has gone, so no leader is elected, and no log says why. Nothing is lost: their lines about tokens fail because every answer is 503.
  With a new address the log goes on (`one-of-two-replaced-by-a-stranger`). It is a sibling of F302 and F310.

## At cbec5f7

The check was repeated after the fixes that followed, on 9 lanes and 22 cores of a machine that did other work too. It was stopped for want of time after 21 minutes, with all of `core` and `findings` played, and 10 of the 29 runs of `wider`.
Of those 143 runs, **126 held and 17 were broken.** Each was played once, and none was changed. Only F36 lost anything or gave a wrong answer. A star marks a starved run.
Of the 141 promises, 109 held, 12 were broken in a run, 12 more are broken by an open bug that no run met, and 8 were not checked.
More are broken without a run than at 7fc872c, since the bugs that were found by other means now count.

| broken | late ticks, and the worst | why | at 7fc872c |
| --- | --- | --- | --- |
| `flood-and-drain` | 13 of 150, 13,299 ms | F380, in the shared stall: one full certificate was late too | broken |
| `handovers-under-fire` | 46 of 74, never served | F130: the log stops | broken |
| `handovers-under-fire-in-one-boot` | 2 of 82, 3,191 ms | only late, in the shared stall | **held** |
| `handovers-and-lost-disks` | 47 of 107, never served | F130: the log stops | broken |
| `handovers-and-lost-disks-in-one-boot` | 7 of 107, 7,134 ms | only late, in the shared stall | **held** |
| `leader-carousel` | 8 of 83, 10,415 ms | only late, in the shared stall | **held** |
| `five-replicas-storm` | 68 of 138, never served | F130: the log stops | broken |
| `witness-rollback-storm` | 60 of 75, never served | F130: the log stops | unplayed, then broken |
| `mass-wipe` |  | F78: the log stops | broken |
| `barely-able` | 13 of 100, 4,922 ms | F89 | broken |
| `amnesia` | 19 of 143, 20,334 ms | F130 | broken |
| `silent-rollback-across-a-boot` |  | F36: two valid certificates, and a published change is gone | broken |
| `end-sit-out` |  | F78: the log waits for an operator | broken |
| `simulated-barely-able` | 10 of 100, 4,129 ms | F89 | broken |
| `simulated-five-replicas-storm` |  | F130: the log stops | broken |
| `simulated-witness-rollback-storm`\* | 56 of 75, never served | F130: the log stops | broken |
| `lossy-leader@40` | 1 of 31, 3,198 ms | F453 | broken |

**The shared stall.** Four runs turned late within the same six seconds, at 15, 27, 64 and 120 s of their scenarios, and nodes of each logged stalls of 1.0 to 1.6 s just then. That points to the machine's cores or disk, and to F380, but was not traced further.
None has a star, since the cores were only 73 to 79% busy over each whole run. They were not played again with room, so their verdicts stand. `leader-carousel` was on time in the simulator.

**Broken at 7fc872c, and held now:** `last-with-history` and `last-with-history-in-a-restart` (F398), and `one-of-two-replaced` and `one-of-two-replaced-and-running` (the halt, which is F582).
The same goes for `five-replicas-storm-in-one-boot`, `long-absences`, `batches-under-fire` and `outage+flood@40`, which had held with room then too.

Held: `upgrade`, `operate`, `simulated-five-relays`, `simulated-returning-to-a-busy-zone`, `damaged-witness`, `damaged-replica`, `retired-signer`, `flood`\*, `five-replicas-storm-in-one-boot`, `full-disks`, `witness-rollback-storm-in-one-boot`, `wild-clocks`, `clocks-years-off`, `one-disk-at-a-time`, `two-replicas-forget`, `rolled-back-in-an-outage`, `creeping-wipe`, `equivocate-and-forget`, `liars`, `busy-shifts`, `lying-authority`, `amnesia-in-one-boot`, `forgetful-majority`, `one-replica`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `paused-leader`, `cut-off`, `old-replica`, `empty-replica`, `old-witness`, `lone-signer`, `full-certificates`, `revoked-token`, `rebuild`, `rebuild-pending`, `rollback-pending`, `wipe-pending`, `evidence`, `silent-rollback`, `no-space`, `stale-zone`\*, `withdrawn-roster`, `stale-orders`, `late-revoke`, `unbound`, `killed-follower`, `replace-replica`, `new-keys`, `tls`, `simulated-returning-on-slow-paths`, `simulated-leader-carousel`, `simulated-full-disks`, `late-copies-paused`, `late-copies-cut`, `long-absences`, `batches-under-fire`, `same-release`, `bad-transfers`, `large-changes`, `old-resolver`, `power-cuts`, `pruned-rebuild`, `ancient-disks`, `replaced-disks`, `disk-growth`, `mixed-zones`, `retired-key`, `retired-key-and-disk`, `sudden-flood`, `stranded-full-certificates`, `fresh-evidence`, `changes-after-a-rebuild`, `awkward-networks`, `agent`, `stale-additions`, `stale-roster`, `orders-and-all-disks`, `orders-and-a-new-key`, `orders-in-an-outage`, `forged-approval`, `deposits`, `rebuild-stamped`, `rollback-stamped`, `removed-and-running`, `one-of-two-replaced`, `one-of-two-replaced-and-running`, `one-of-two-replaced-by-a-stranger`, `newcomer-not-running`, `grown-from-one`, `five-lose-disks`, `two-lost-disks`, `refusal-and-an-outage`, `refusal-and-old-disks`, `refusal-and-lost-disks`, `refusal-among-thousands`, `refusal-in-an-outage`, `lost-receipt`, `unheard-holders`, `stopped-roster`, `mirrors`, `old-exports`, `evidence-on-a-full-disk`, `pruning-a-full-disk`, `long-away`, `slow-readers`, `shared-mark`, `shared-handover`, `lied-to-resolver`, `odd-records`, `last-with-history`, `last-with-history-in-a-restart`, `operate-unbound`, `registry`, `registry-unbound`, `members@10`, `rebuild@10`, `policies`, `handovers@100`, `outage@40`, `outage+flood@40`.

**Not played,** or stopped before their verdict: `slow-ticks@40`, `five-far-replicas@40`, `follower-faults@40`, `sick-leader@40`, `outage-with-amnesia@40`, `busy-amnesia+flood@40`, `lying-authority@40`, `forgetful-majority@40`, `one-replica@40`, `lying-leader@40`, `churn@40`, `mixed-liars@40`, `busy-amnesia@40`, `all-at-once@40`, `slow-witnesses@40`, `busy+flood@40`, `false-holders@40`, `upgrade+flood@40`, `handover+flood@40`. Nor was the group `large`.

## Between cbec5f7 and ca71715

[A partial check at 39cba5d](the-promises-in-random-mixes.md) has its own page.

At 3830996, 21 runs with lost disks and refusals were played: **16 held, and 5 were broken.** The names of the 16 are not recorded.
`one-replica`, `forgetful-majority`, `rebuild@10`, `refusal-and-old-disks` and `refusal-and-lost-disks` were broken by a second attempt at [F392](bugs/F392-a-refusal-and-a-sender-that-gives-no-time.md).
Once that had been replaced, those five and `stale-additions` held.

## At ca71715

Someone who wrote none of the code played the check on 7 lanes and 16 cores of a machine that did other work too. It was stopped for want of time after 26 minutes.
Of the 139 runs that had ended, **124 held and 15 were broken.** Each was played once, and none was changed. A star marks a starved run.
Of the 181 promises, 109 held, 14 were broken in a run, 12 more are broken by an open bug that no run met, and 46 were not checked.

| broken | late ticks, and the worst | why |
| --- | --- | --- |
| `flood-and-drain` | 63 of 150, 22,522 ms | probably F380, on overloaded cores: see below |
| `handovers-under-fire` | 48 of 74, some never served | F130: the log stops |
| `handovers-and-lost-disks` | 30 of 107, some never served | F130: the log stops |
| `five-replicas-storm` | 9 of 96, some never served | F130: the log stops |
| `witness-rollback-storm` | 52 of 75, some never served | F130: the log stops |
| `mass-wipe` |  | F78: the log stops |
| `barely-able` | 13 of 100, 4,755 ms | F89 |
| `amnesia` | 19 of 143, 20,326 ms | F130 |
| `silent-rollback-across-a-boot` |  | F36: two valid certificates, and a published change is gone |
| `end-sit-out` |  | F78: the log waits for an operator |
| `late-revoke` |  | **a regression,** from F670's fix: see below |
| `simulated-barely-able` | 11 of 100, 9,138 ms | F89, but worse than before: see below |
| `simulated-five-replicas-storm` | 94 of 216, some never served | F130: the log stops |
| `simulated-witness-rollback-storm` | 54 of 75, some never served | F130: the log stops |
| `policies` |  | two full certificates never came, and one was late: probably the machine, see below |

**`late-revoke` held at cbec5f7, and is now broken in all four rounds,** also the one without a fault. A token is revoked, added again with a new secret, and revoked again without `Halden-Sent`.
That revocation is not confirmed in 30 s of repeats, and the token goes on publishing. None was falsely confirmed: the run's lines about that follow from the first failure.
By the code, the guard of [F670](bugs/F670-the-front-sent-an-order-twice.md) takes it for a late copy of the first, and says 503 for ten minutes. The run does not keep the answers to its repeats.
Since 676db01 a revocation is exempt from that guard. This check did not play that commit.

**`flood-and-drain`** was later than at cbec5f7 (13 ticks, 13,299 ms), and changes waited until the load had ended. Nothing was lost. It turned late just when the nodes of other runs began to log stalls too, of up to 1.9 s, and the lead then went round.
It was not played again with room, so a regression is not ruled out.

**`policies`** held at cbec5f7. At about the time of those three statements, many witnesses that had no fault stalled together, for up to 11.7 s, and the leader was then killed as planned.
The cores were only 42% busy over the whole run. The stall was not traced, and the run was not played again.

**`simulated-barely-able`** is late while all replicas are on the slowest paths, as before. But its worst tick took 4,129 ms at cbec5f7 and at 39cba5d. That is one seed, and the change was not traced.

Held: `upgrade`, `operate`, `simulated-five-relays`, `simulated-returning-to-a-busy-zone`, `damaged-witness`, `damaged-replica`, `retired-signer`, `flood`\*, `handovers-under-fire-in-one-boot`\*, `handovers-and-lost-disks-in-one-boot`, `leader-carousel`, `five-replicas-storm-in-one-boot`, `full-disks`, `witness-rollback-storm-in-one-boot`, `wild-clocks`, `clocks-years-off`, `one-disk-at-a-time`, `two-replicas-forget`, `rolled-back-in-an-outage`, `creeping-wipe`, `equivocate-and-forget`, `liars`, `busy-shifts`, `lying-authority`, `amnesia-in-one-boot`, `forgetful-majority`, `one-replica`, `checker`, `readme`, `tools`, `gate`, `policy`, `consent`, `restart-all`, `paused-leader`, `cut-off`, `old-replica`, `empty-replica`, `old-witness`, `lone-signer`, `full-certificates`, `revoked-token`, `rebuild`, `rebuild-pending`, `rollback-pending`, `wipe-pending`, `evidence`, `silent-rollback`, `no-space`, `stale-zone`, `withdrawn-roster`, `stale-orders`, `unbound`, `killed-follower`, `replace-replica`, `new-keys`, `tls`, `simulated-returning-on-slow-paths`, `simulated-leader-carousel`, `simulated-full-disks`, `late-copies-paused`, `late-copies-cut`, `long-absences`, `batches-under-fire`, `same-release`, `bad-transfers`, `large-changes`, `old-resolver`, `power-cuts`, `pruned-rebuild`, `ancient-disks`, `replaced-disks`, `disk-growth`, `mixed-zones`, `retired-key`, `retired-key-and-disk`, `sudden-flood`, `stranded-full-certificates`, `fresh-evidence`, `changes-after-a-rebuild`, `awkward-networks`, `agent`, `stale-additions`, `stale-roster`, `orders-and-all-disks`, `orders-and-a-new-key`, `orders-in-an-outage`, `forged-approval`, `deposits`, `rebuild-stamped`, `rollback-stamped`, `removed-and-running`, `one-of-two-replaced`, `one-of-two-replaced-and-running`, `one-of-two-replaced-by-a-stranger`, `newcomer-not-running`, `grown-from-one`, `five-lose-disks`, `two-lost-disks`, `refusal-and-an-outage`, `refusal-and-old-disks`, `refusal-and-lost-disks`, `refusal-among-thousands`, `refusal-in-an-outage`, `lost-receipt`, `unheard-holders`, `stopped-roster`, `mirrors`, `old-exports`, `evidence-on-a-full-disk`, `pruning-a-full-disk`, `long-away`, `slow-readers`, `shared-mark`, `shared-handover`, `lied-to-resolver`\*, `odd-records`\*, `last-with-history`, `last-with-history-in-a-restart`, `operate-unbound`, `registry`, `registry-unbound`, `members@10`, `rebuild@10`.

**Not played,** or stopped before their verdict: `handovers@100`, `outage@40`, `outage+flood@40`, `slow-ticks@40`, `five-far-replicas@40`, `follower-faults@40`, `sick-leader@40`, `outage-with-amnesia@40`, `busy-amnesia+flood@40`, `lossy-leader@40`, `lying-authority@40`, `forgetful-majority@40`, `one-replica@40`, `lying-leader@40`, `churn@40`, `mixed-liars@40`, `busy-amnesia@40`, `all-at-once@40`, `slow-witnesses@40`, `busy+flood@40`, `false-holders@40`, `upgrade+flood@40`, `handover+flood@40`. Nor was the group `large`.

**Traced afterwards.** `simulated-barely-able` is no regression: one seed in 12 took over 9 s at both commits, which was [F880](bugs/F880-a-leader-stepped-down-before-a-slow-path-could-answer.md).
`flood-and-drain` shows none in the simulator. No tick was late at 39cba5d or at ca71715, with three seeds of the scenario (1,517 and 1,556 ms at worst), nor with two seeds of its first 32 or 45 s at 3,300 changes a second (1,430 ms at both).
The simulator has no HTTP and no garbage collector, so it cannot rule out one that lies there.

## Since

[The whole check at e9f67b1](the-whole-check-at-e9f67b1.md) has its own page, and so have [the check after the last fixes](the-check-after-the-last-fixes.md), [the check with a forger](the-check-with-a-forger.md) and [the check on one build](the-check-on-one-build.md).
