# The check with a forger

Someone who wrote none of the code played all 217 ordinary runs of [the check](the-check-of-the-promises.md), 19 of them new, from 80f3d03 to a77e061. Those with the oldest verdicts went first.
198 held and 19 were broken. One bug is new: [a far replica is not asked](#a-far-replica-is-not-asked). Only F36 and F670 gave a wrong answer, or undid what was confirmed.
[The list](../checker/promises/README.md) has 25 more promises, and D71, D108 and D138 now have runs.

Up to nine ran at once on ten cores, of a machine that did other work too. A first verdict stands, and a star marks a starved run. The group `large` was not played.
A fix was met only by the runs at its commit or a later one.

## Broken

`far-keeper` was at a77e061, and the rest at 80f3d03.

| run | what happened | why |
| --- | --- | --- |
| `far-keeper` | a new replica did not get the oldest history in three minutes, and a removal was refused | **new:** see below |
| `last-with-history`\* | a new replica still lacked 251 numbers after five minutes. The script then wiped the only copy, though the removal had been refused | probably the same |
| `silent-rollback-across-a-boot` | two valid certificates, and a published change is gone | F36 |
| `held-up-revocation` | a revocation without a date ended a later token; again at a77e061 | F670 |
| `five-replicas-storm-in-one-boot` | a replica lacked a full certificate 4 s after another had served it | F907 |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 47, 28, 52 and no late ticks | F130 |
| `simulated-witness-rollback-storm`\*, `simulated-five-replicas-storm`\* | the log stops; 54 and 68 late ticks | F130 |
| `amnesia`\* | 19 late ticks, the worst 20,399 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able`\* | 13 and 9 late ticks, the worst 4,852 and 4,775 ms | F89 |
| `busy-amnesia+flood@40`, `busy-amnesia@40` | 9 late ticks and one, the worst 6,027 and 3,572 ms. Most nodes logged stalls just then | overloaded cores, F380 |
| `upgrade+flood@40` | 2 late ticks, the worst 3,475 ms, when the leader was upgraded 2 s after a flood. No node logged a stall then | not known |

The last three shared their cores with other runs. To tell that from a regression, they were played again on cores of their own, which is not counted above.
`busy-amnesia+flood@40` and `busy-amnesia@40` held once each (1,627 and 1,728 ms), and `upgrade+flood@40` four times of four (971 to 1,701 ms).

## A far replica is not asked

One replica keeps everything, and all other nodes have limits. A new replica without limits fetches what the near nodes have, and then hardly ever asks the one that has the rest.
It says 503 of those certificates (B9), and `halden replica remove` waits (B23, D33). Nothing is lost unless that disk goes meanwhile, or the removal is forced.

| round trip to that replica | plays | the newcomer |
| --- | --: | --- |
| none added | 2 | has it all, once timed at 61 s |
| 40 ms | 2 | has it all after 50 and 71 s |
| 120 ms | 1 | stalls twice for some 50 s, and lacks 59 certificates after 150 s |
| 200 ms | 3 | never finishes; in the two that were watched it got no answer from that replica in the last 150 s or more |

From reading [`catchup`](../internal/protocol/catchup/pool.go): sources are ranked by round trip, times four for each strike. A fill has four tries and then rests for about 4 s, so it gives one strike a second,
while each source is forgiven one in 10 s. With over ten near sources that have pruned, the far one seldom comes first. A witness asks a replica at every third try, but a replica has no such rule.

The search that mended [F948](bugs/F948-history-that-only-a-far-witness-kept-was-never-fetched.md) asks only witnesses. With it, at f2b5325, `far-keeper` was broken as before, and `last-with-history` held, with room.

## The new runs

Four use [`lab/forger`](../lab/forger/main.go), which has keys from the network's folder. The nodes and clients are unchanged. To see that a run can fail, some were also played on earlier builds:

| run | on the build before | verdict there |
| --- | --- | --- |
| `forged-ballot`, `forged-pages` | F471's fix | broken: the key does not change |
| `new-key-and-no-thief` | F730's fix | broken: the key changes |
| `forged-orders` | F822's fix | unplayed: the approvals fail |
| `forged-stamps` | F31's fix | held, so it does not show F31, whose first case takes a handover |
| `unread-damage`, `further-replica`, `nsec-zones` | their fixes, at e9f67b1 | broken |

Most were tried once while they were written, and held. Not counted, since the script was at fault: one try of `nobody-stays`, which rebuilt without `roster.now`,
and three of `new-key-and-no-thief`, whose fault did not reach the disk; the last of those said BROKEN. A thief who outbids ten times a second held nothing up on a loopback, so that run was dropped.

Still without a run: B19, D166, D168 and D173 to D176.

## Held

**At 80f3d03** (149): `all-at-once@40`, `amnesia-in-one-boot`\*, `ancient-disks`, `awkward-networks`\*, `bad-transfers`, `batches-under-fire`, `busy+flood@40`, `busy-shifts`, `changes-after-a-rebuild`, `checker`\*, `churn@40`, `clocks-years-off`, `consent`, `cramped-replicas`, `creeping-wipe`, `cut-off`, `damaged-replica`\*, `damaged-witness`, `deaf-leader`, `deposits`, `disk-growth`\*, `empty-replica`, `equivocate-and-forget`, `evidence`, `evidence-on-a-full-disk`, `failing-calls`, `false-holders@40`, `false-snapshots`, `first-limit-on-a-full-disk`, `five-far-replicas@40`, `five-lose-disks`, `flood`\*, `flood-and-drain`, `follower-faults@40`, `forgetful-majority`, `front`, `full-certificates`, `full-disks`, `gate`, `grown-from-one`, `handover+flood@40`, `handovers-and-lost-disks-in-one-boot`, `handovers-under-fire-in-one-boot`, `handovers@100`, `large-changes`, `last-with-history-in-a-restart`\*, `last-without-limits`, `late-copies-cut`\*, `late-copies-paused`, `late-orders`, `late-revoke`, `late-withdrawal`, `leader-carousel`, `ledger-after-a-handover`, `liars`, `long-absences`, `lossy-leader@40`, `lost-receipt`, `lying-authority`\*, `lying-authority@40`, `main-token`, `members@10`, `mirrors`\*, `mixed-liars@40`, `mixed-zones`\*, `new-keys`, `new-with-limits`, `newcomers`, `notifies`, `old-exports`\*, `old-replica`, `old-resolver`, `old-witness`, `one-disk-at-a-time`, `one-of-two-replaced`, `one-of-two-replaced-and-running`, `one-of-two-replaced-by-a-stranger`, `one-replica`, `one-replica@40`, `operate`, `operate-unbound`, `orders-and-a-new-key`, `orders-and-all-disks`\*, `orders-in-an-outage`, `outage+flood@40`, `outage-with-amnesia@40`, `outage@40`, `overdue`, `paused-leader`, `policies`, `power-cuts`\*, `primary-and-hand`\*, `pruned-rebuild`, `rebuild`, `rebuild-pending`, `rebuild-stamped`, `rebuild-waits`, `rebuild-with-little-room`, `rebuild@10`, `refusal-ages`, `refusal-among-thousands`, `refusal-and-an-outage`, `refusal-and-lost-disks`, `refusal-and-old-disks`, `refusal-in-an-outage`, `registry`, `removed-and-running`, `replace-replica`, `replaced-disks`\*, `restarts-under-a-policy`, `retired-key`\*, `retired-key-and-disk`, `retired-signer`, `revoked-token`, `rollback-pending`, `rollback-stamped`, `rolled-back-in-an-outage`, `same-release`\*, `sick-leader@40`, `signed-zones`, `silent-rollback`, `simulated-five-relays`, `simulated-full-disks`\*, `simulated-leader-carousel`, `simulated-returning-on-slow-paths`\*, `simulated-returning-to-a-busy-zone`, `slow-readers`\*, `slow-ticks@40`, `slow-witnesses@40`, `stale-additions`, `stale-full-certificate`, `stale-orders`, `stale-zone`, `stranded-full-certificates`\*, `token-files`, `tools`, `two-lost-disks`, `two-replicas-forget`, `unbound`, `undated-refusal-and-lost-disks`, `undated-refusal-and-old-disks`, `unmounted-disks`, `unsigned-zones`, `upgrade`, `varying-agent`, `wild-clocks`, `wipe-pending`, `withdrawn-roster`, `witness-rollback-storm-in-one-boot`.

**At c74a61a** (43): `agent`, `burst-and-lost-disks`, `client-clock`, `couriers`, `evidence-in-a-mirror`, `forged-approval`, `forged-ballot`, `forged-orders`, `forged-pages`, `forged-stamps`, `fresh-evidence`, `front-and-a-pause`, `further-replica`, `killed-follower`, `lied-to-resolver`, `lone-signer`, `long-away`\*, `long-submit`, `new-key-and-no-thief`, `newcomer-not-running`, `no-space`, `nobody-stays`, `nsec-zones`, `odd-records`, `overtaken-orders`, `policy`, `primarys-serials`, `pruning-a-full-disk`\*, `readme`, `resolver-with-a-mirror`, `restart-all`, `shared-handover`, `shared-mark`, `shares`, `silent-witness`, `stale-roster`, `stopped-roster`, `sudden-flood`, `tls`, `two-followers`, `unheard-holders`\*, `unread-damage`, `unwritable-mirror`.

**At a77e061** (6): `anothers-disk`, `forgetful-majority@40`, `lying-leader@40`, `odd-edits`, `registry-unbound`, `reversal-and-lost-disks`.
`late-orders` held again there, and so did `nobody-stays`, twice, the second time with its line for D167.
