# The check after the last fixes

Someone who wrote none of the code played 140 of the 198 ordinary runs of [the whole check](the-whole-check-at-e9f67b1.md) again, from ae0b8bc to 8843efd, while the last fixes came in.
Those that the fixes could break went first. 134 held and 6 were broken. Only F670 gave a wrong answer, and no run showed a new bug.

They ran on 4 lanes and 6 cores, or on 5 or 6 lanes and 8 cores, of a machine that did other work too. A first verdict stands, and a star marks a starved run.
Not played: the other 58, among them those that only show F36, F78, F89 or F130, and the group `large`. A fix was met only by the runs at its commit or a later one.

## Broken

All six were at d61c951.

| run | what happened | why | at e9f67b1 |
| --- | --- | --- | --- |
| `held-up-revocation`\* | a revocation without a date ended a later token | F670 | the same |
| `batches-under-fire` | two replicas said 503 of one certificate for 16 and 18 s, while the other three were paused | F907 | the same |
| `five-replicas-storm-in-one-boot`\* | 68 late ticks, late changes, and 503s | overloaded cores, and F907 | only the 503s of F907 |
| `handovers-and-lost-disks-in-one-boot`\* | 55 late ticks, and not all three handovers came | overloaded cores | 7 late ticks, starved |
| `leader-carousel`\* | 52 late ticks, some never served, and 503s | overloaded cores | 13 late ticks, starved |
| `one-disk-at-a-time`\* | 503s for up to 22 s, and no statement in about the last minute | overloaded cores | held |

The last four ran side by side. The cores were over 90% busy and 12% stolen, and replicas stalled for up to 12 s. That is far beyond the load of F380.
To tell that from a regression, each was played once more at the same commit, on 2 lanes. These are not counted above:

| with more room | late ticks, and the worst in ms | verdict |
| --- | --- | --- |
| `one-disk-at-a-time` | 0, 445 | held, and so did the simulator |
| `leader-carousel` | 0, 1,629 | held |
| `handovers-and-lost-disks-in-one-boot`\* | 0, 2,290 | held |
| `five-replicas-storm-in-one-boot`\* | 0, 1,304 | **broken,** F907: a replica said 503 for about 4 s of two full certificates that another had served |

The older commit was not played under that overload, so it is not known whether it would have borne it better.

## Held

`rebuild-with-little-room` (F780), `first-limit-on-a-full-disk` (F806) and `token-files` (F906) were broken at e9f67b1, and hold now.

**At ae0b8bc** (38): `ancient-disks`, `bad-transfers`, `deaf-leader`, `deposits`, `full-certificates`, `handovers-under-fire-in-one-boot`, `last-with-history`, `last-with-history-in-a-restart`\*, `last-without-limits`, `late-revoke`, `lossy-leader@40`, `members@10`, `new-keys`, `one-of-two-replaced`, `orders-and-a-new-key`, `orders-and-all-disks`\*, `primary-and-hand`\*, `pruned-rebuild`, `rebuild`, `rebuild-pending`, `rebuild-waits`\*, `rebuild-with-little-room`\*, `rebuild@10`, `refusal-among-thousands`, `refusal-and-an-outage`, `refusal-and-lost-disks`, `refusal-and-old-disks`, `registry`, `replace-replica`, `revoked-token`, `sick-leader@40`, `stale-orders`, `stranded-full-certificates`\*, `token-files`, `undated-refusal-and-lost-disks`, `undated-refusal-and-old-disks`, `upgrade`, `withdrawn-roster`.

**At d61c951** (65): `changes-after-a-rebuild`, `consent`\*, `cramped-replicas`, `cut-off`\*, `empty-replica`, `evidence`, `evidence-on-a-full-disk`, `false-snapshots`, `first-limit-on-a-full-disk`\*, `five-far-replicas@40`, `five-lose-disks`, `follower-faults@40`, `forgetful-majority`, `front`, `full-disks`, `gate`, `grown-from-one`, `handover+flood@40`, `handovers@100`\*, `large-changes`, `late-copies-paused`, `late-orders`\*, `late-withdrawal`\*, `ledger-after-a-handover`, `lost-receipt`, `main-token`, `mixed-zones`, `new-with-limits`, `newcomers`, `old-replica`\*, `old-witness`, `one-of-two-replaced-and-running`, `one-of-two-replaced-by-a-stranger`, `one-replica`, `operate`, `orders-in-an-outage`, `overdue`, `paused-leader`, `policies`, `rebuild-stamped`, `refusal-ages`, `refusal-in-an-outage`, `removed-and-running`, `replaced-disks`, `restarts-under-a-policy`, `retired-key`, `retired-key-and-disk`, `retired-signer`, `rollback-pending`, `rollback-stamped`, `rolled-back-in-an-outage`, `signed-zones`, `simulated-leader-carousel`, `slow-ticks@40`, `stale-additions`, `stale-full-certificate`\*, `stale-zone`, `tools`, `two-lost-disks`, `two-replicas-forget`\*, `unmounted-disks`, `unsigned-zones`, `upgrade+flood@40`, `varying-agent`, `wipe-pending`.

**At 1dbce1d** (23): `agent`, `client-clock`\*, `forged-approval`, `forgetful-majority@40`, `fresh-evidence`, `killed-follower`, `lone-signer`, `long-away`, `long-submit`, `lying-leader@40`, `newcomer-not-running`, `no-space`, `odd-records`\*, `policy`, `pruning-a-full-disk`, `readme`, `registry-unbound`, `restart-all`, `shared-handover`\*, `silent-witness`, `stale-roster`, `stopped-roster`, `unheard-holders`.

**At 8843efd** (8): `couriers`, `lied-to-resolver`, `shared-mark`, `shares`, `sudden-flood`, `tls`, `two-followers`, `unwritable-mirror`.
