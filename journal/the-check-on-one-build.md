# The check on one build

Someone who wrote none of the code played all 221 ordinary runs of [the check](the-check-of-the-promises.md), four of them new, on one build of d201303.
205 held, 16 were broken, and none was unplayed. No bug is new. Only F36 and F670 gave a wrong answer, or undid what was confirmed.
`far-keeper` and `last-with-history`, which were broken [the last time](the-check-with-a-forger.md), now hold. [The list](../checker/promises/README.md) has eight more promises.

Up to 15 ran at once on 19 cores, of a machine that did other work too. A first verdict stands, and a star marks a starved run. The group `large` was not played.

## Broken

| run | what happened | why |
| --- | --- | --- |
| `silent-rollback-across-a-boot` | two valid certificates, and a published change is gone | F36 |
| `held-up-revocation` | a revocation without a date ended a later token | F670 |
| `batches-under-fire` | three replicas of five were paused, and another said 503 of the last certificate for 22 s | F907 |
| `five-replicas-storm-in-one-boot` | the two replicas that had two new full certificates were cut off for 4 s, and the others said 503 of those for 6 to 7 s | F907, whose entry in the README now says so |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 58, 30, 60 and 68 late ticks. The first did not get through its three handovers | F130 |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 54 and 94 late ticks | F130 |
| `amnesia` | 19 late ticks, the worst 20,326 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 12 and 8 late ticks, the worst 4,848 and 4,384 ms | F89 |
| `flood-and-drain`\* | 6 late ticks, the worst 5,395 ms. Nodes logged stalls just then, and the recorder was once silent for 2.4 s | probably overloaded cores |

## Other plays, not counted

- To tell overload from a regression, `flood-and-drain` was played once more, on cores of its own. It held, and its worst tick took 1,109 ms.
- The handover's waits changed again after d201303. So ten runs were also played at a350334, and held: `consent`, `handover+flood@40`, `handovers-under-fire-in-one-boot`, `late-withdrawal`, `ledger-after-a-handover`, `new-keys`, `newcomers`, `nobody-stays`, `policies` and `withdrawn-roster`. None has a history that takes long to fetch.
- To see that they can fail, the new runs were played at 80f3d03, before their fixes. All four were broken there: `moved-disks` (F950), `away-from-a-new-replica` (F951), `moved-witnesses` (F953) and `cache-and-a-pause` (F954).

Still without a run: B19, D166, D168, D174 to D176, and D181 to D184.

## Held

`agent`, `all-at-once@40`, `amnesia-in-one-boot`, `ancient-disks`\*, `anothers-disk`, `away-from-a-new-replica`, `awkward-networks`, `bad-transfers`, `burst-and-lost-disks`, `busy+flood@40`, `busy-amnesia+flood@40`, `busy-amnesia@40`, `busy-shifts`, `cache-and-a-pause`, `changes-after-a-rebuild`, `checker`, `churn@40`, `client-clock`, `clocks-years-off`, `consent`, `couriers`, `cramped-replicas`, `creeping-wipe`, `cut-off`, `damaged-replica`, `damaged-witness`, `deaf-leader`, `deposits`, `disk-growth`\*, `empty-replica`, `equivocate-and-forget`, `evidence`, `evidence-in-a-mirror`, `evidence-on-a-full-disk`, `failing-calls`, `false-holders@40`, `false-snapshots`, `far-keeper`, `first-limit-on-a-full-disk`\*, `five-far-replicas@40`, `five-lose-disks`, `flood`\*, `follower-faults@40`, `forged-approval`, `forged-ballot`, `forged-orders`, `forged-pages`, `forged-stamps`, `forgetful-majority`, `forgetful-majority@40`, `fresh-evidence`, `front`, `front-and-a-pause`, `full-certificates`, `full-disks`\*, `further-replica`, `gate`, `grown-from-one`, `handover+flood@40`, `handovers-and-lost-disks-in-one-boot`, `handovers-under-fire-in-one-boot`, `handovers@100`, `killed-follower`, `large-changes`\*, `last-with-history`\*, `last-with-history-in-a-restart`\*, `last-without-limits`, `late-copies-cut`\*, `late-copies-paused`\*, `late-orders`, `late-revoke`, `late-withdrawal`, `leader-carousel`, `ledger-after-a-handover`\*, `liars`, `lied-to-resolver`\*, `lone-signer`, `long-absences`, `long-away`\*, `long-submit`\*, `lossy-leader@40`, `lost-receipt`, `lying-authority`, `lying-authority@40`, `lying-leader@40`, `main-token`, `members@10`, `mirrors`, `mixed-liars@40`, `mixed-zones`\*, `moved-disks`, `moved-witnesses`, `new-key-and-no-thief`, `new-keys`, `new-with-limits`, `newcomer-not-running`, `newcomers`, `no-space`, `nobody-stays`, `notifies`, `nsec-zones`, `odd-edits`, `odd-records`\*, `old-exports`, `old-replica`, `old-resolver`, `old-witness`, `one-disk-at-a-time`, `one-of-two-replaced`, `one-of-two-replaced-and-running`, `one-of-two-replaced-by-a-stranger`, `one-replica`, `one-replica@40`, `operate`, `operate-unbound`, `orders-and-a-new-key`, `orders-and-all-disks`, `orders-in-an-outage`, `outage+flood@40`, `outage-with-amnesia@40`, `outage@40`, `overdue`, `overtaken-orders`, `paused-leader`, `policies`, `policy`, `power-cuts`\*, `primary-and-hand`\*, `primarys-serials`, `pruned-rebuild`\*, `pruning-a-full-disk`\*, `readme`, `rebuild`, `rebuild-pending`, `rebuild-stamped`, `rebuild-waits`, `rebuild-with-little-room`\*, `rebuild@10`, `refusal-ages`, `refusal-among-thousands`, `refusal-and-an-outage`, `refusal-and-lost-disks`, `refusal-and-old-disks`, `refusal-in-an-outage`, `registry`, `registry-unbound`, `removed-and-running`, `replace-replica`, `replaced-disks`\*, `resolver-with-a-mirror`, `restart-all`, `restarts-under-a-policy`, `retired-key`\*, `retired-key-and-disk`\*, `retired-signer`, `reversal-and-lost-disks`, `revoked-token`, `rollback-pending`, `rollback-stamped`, `rolled-back-in-an-outage`, `same-release`\*, `shared-handover`\*, `shared-mark`\*, `shares`, `sick-leader@40`, `signed-zones`, `silent-rollback`, `silent-witness`, `simulated-five-relays`, `simulated-full-disks`, `simulated-leader-carousel`, `simulated-returning-on-slow-paths`, `simulated-returning-to-a-busy-zone`, `slow-readers`\*, `slow-ticks@40`, `slow-witnesses@40`, `stale-additions`, `stale-full-certificate`, `stale-orders`, `stale-roster`, `stale-zone`, `stopped-roster`, `stranded-full-certificates`, `sudden-flood`, `tls`, `token-files`, `tools`, `two-followers`, `two-lost-disks`, `two-replicas-forget`, `unbound`, `undated-refusal-and-lost-disks`, `undated-refusal-and-old-disks`, `unheard-holders`, `unmounted-disks`, `unread-damage`, `unsigned-zones`, `unwritable-mirror`, `upgrade`\*, `upgrade+flood@40`, `varying-agent`, `wild-clocks`, `wipe-pending`, `withdrawn-roster`, `witness-rollback-storm-in-one-boot`\*.

## Afterwards

The author of some fixes played these, with the same checks.

**The group `large`,** at d313baa, with the machine to itself but for a few builds on one core. All four held, though the check marks each as starved. One run of each does not show that F84 and F550 are gone, so they stay open, and the list keeps their verdicts.

| run | late ticks | median and worst, in ms |
| --- | --- | --- |
| `bursts@2000` | 0 of 120 | 393, 1,599 |
| `busy@2000` | 0 of 70 | 762, 1,425 |
| `failover+handover@2000` | 0 of 150 | 503, 2,383 |
| `schemers@2000` | 0 of 125 | 357, 958 |

**The 56 runs about rebuilds, disks and handovers,** again at c5bb4a5, after F976 and F978, on 16 cores. 53 held. `handovers-under-fire`, `handovers-and-lost-disks` and `batches-under-fire` were broken, as above.

**Storms of writes,** in the simulator. Of 20,000 on one build from just after d201303, five failed: [F976](bugs/F976-a-leader-skipped-a-stamped-statement.md), [F978](bugs/F978-a-new-leader-gave-up-a-change-at-once.md), and three of [F977](bugs/F977-a-takeover-drops-waiting-changes.md). 4,000 others passed at be1c0b7, and 4,000 more at c5bb4a5.
