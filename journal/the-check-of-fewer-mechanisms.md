# The check of fewer mechanisms

**The question.** Version 8 drops the 202, the inheritance of queues, the lease on a head and the inference of a theft. Does anything that is confirmed get lost, published twice or denied?
The check was made by someone who had written none of those changes.

**No confirmed change or order was lost, published twice or denied, but in the story of F36.** Three old bugs were found: [F3320](bugs/F3320-a-policy-waits-for-a-full-certificate-in-an-outage.md), F3321, which is now fixed, and the halt [F3322](bugs/F3322-an-order-waits-for-an-erased-certificate.md).
Other work kept the machine at a load of 40 to 700 on 32 cores, so **this check says little about time.** It played no run of 2,000 processes, no guard, and few of the lab's scenarios.

## What was played

Each run has real processes, and records what its clients send and get.

| commit | runs of `checker/promises` | held | the rest |
| --- | --: | --: | --- |
| 1c3e18b2 | 90 by hand, of the authority and its orders | 87 | F36; F78; `tempest-and-bundles` confirmed too few orders to show anything |
| 1c3e18b2 | 10 scenarios and scripts | 6 | `five-replicas-storm` stopped, as by F130. `handovers-and-lost-disks` was late, and lacked a handover. `leader-carousel` and `flood-and-drain` were late |
| 582cf3df | 96 others by hand | 92 | F2480 twice; F3322; `overdue` was out of date |
| 10f2b6db, with seats | 107 | 104 | F36; `witness-rollback-storm` stopped, as by F130; `flood-and-drain` was late |
| 222475dc | 81 by hand | 80 | In `deaf-leader`, one fail-over of three took over 3 s, on starved cores. It held in both earlier plays |

**`flood-and-drain` never held with processes.** Of 150 ticks, 55, 136 and 14 were late. The 14 were one stall of 16 s, about when the load passed 380. In the simulator no tick is late: the worst takes 1,645 ms, and 1,110 with cb358474.
In the two worse runs, 6 and 195 times a change that was sent again and again made no progress for 20 s. In the one that was traced, it lost its place with each leader.

| `ordeal`, and its seed | commit | confirmed changes | confirmed orders | changes without progress for 20 s | besides |
| --- | --- | --: | --: | --: | --- |
| `zones,members,keys` 3320 | 1c3e18b2 | 19,297 | 189 | 0 | its check of tokens was out of date |
| `hasty` 3321 | 1c3e18b2 | 7,196 | 19 | 0 | at a load of 400 the log made only 18 statements in 46 s, which counts as a halt. The lead changed every 4 s |
| `releases,zones` 3322 | 1c3e18b2 | 19,309 | 142 | 21 | its check of tokens was out of date. One halt of 46 s at that load, which was not traced |
| `hasty` 3321 | 582cf3df | 93,073 | 145 | 5 | |
| the same, side by side | cb358474 | 74,702 | 121 | 104 | 62 heads that had been passed |
| `releases,hasty` 3323 | 582cf3df | 44,766 | 105 | 45 | |
| `zones,members,keys` 3324 | 10f2b6db | 19,641 | 191 | 0 | |
| `releases` 3325 | 10f2b6db | 31,043 | 190 | 115 | all 115 were sent in two minutes with 29 changes of leader |
| `hasty` 3326 | 222475dc | 89,672 | 142 | 0 | |

`ordeal` fails a run in which a change makes no progress, though every try may have met a fault. That limit was left as it is.

**A tenant that sends 2,300 changes a second** can crowd out the main token if the replicas are starved. On two shared cores, 4 and 4 of 8 changes got in within 5 s, and 0 and 5 with cb358474. With room all 8 do.

## What became stricter

- **A head.** The recorder's check allowed a replica's head to be 3 s old. It now allows nothing that any node had passed when the request was sent, and holds a 404 to the same rule.
- **Senders that hang up.** `ordeal` with `hasty` hangs up after 3 to 400 ms, and sends 500 changes a second and a batch every 2 s. `queued-batches` and `hung-up` play the new rules one by one.
- **Upgrades under faults.** `ordeal` with `releases` has cb358474 begin the log. It upgrades all nodes in a random order and takes them back, again and again, while faults strike.
- **Three rows** had been marked as held when their bugs were closed, though no run had those bugs' stories: D42, D52 and D190. Each now has, and each such run fails with cb358474. One of them found [F3321](bugs/F3321-a-root-server-can-lose-its-address.md).

## Two leads

One run of `operate` on a busy machine broke two promises.

**A resolver stayed three statements behind for 30 s.** That is [F3320](bugs/F3320-a-policy-waits-for-a-full-certificate-in-an-outage.md), which cb358474 has too.

**A new follower was late.** Its only server had just restarted, and waited for 10 s, [as before](a-late-follower.md). It then printed 6,989 statements in 45 s, all right and in order.
The check gave it 15 s for the whole log. That was written for a log of 940 statements, and `operate` now makes 7,000, because a node keeps ten minutes before it prunes.
No document promises that pace. The check now asks for 1,000 statements in each 15 s, which is the same demand as before of a log of the old length. That very run still fails it, since the follower had printed only 659 after 15 s.

## Checks that were out of date

| what | why | now |
| --- | --- | --- |
| `ordeal` chose its tokens' secrets | `token add` sets the file aside if that name was ever revoked, as at cb358474. The check then tried a secret that had never been added | It reads the secret that the command leaves. Every secret of every try must fail after the revocation |
| `ordeal` called every exit a crash | A witness exits if its disk refuses a write at its start, as the guide says | Only that exit passes, with that message, after the check has filled that process's disk |
| `overdue` gave a batch 6 s for its answer | A queued batch now stays open for 10 s, so the check never gave its order | It waits for the answer |
| The recorder added tokens by their hash alone | A log that cb358474 began refuses that | It sends a secret with the prefix |
