# The promises in random mixes

At 39cba5d, 43 of the saved runs of [the check](the-check-of-the-promises.md) were played, and twelve random mixes with a checker of their own. The machine did other work too.
The mixes found three bugs. Their scripts hold at 3e28603.

| bug | what happened | broke |
| --- | --- | --- |
| [F700](bugs/F700-a-withdrawal-that-came-too-late-succeeded.md) | A withdrawal waited at a replica that was paused or cut off. The roster took office, and the command succeeded | B21 B22 B29 D80 D127 |
| [F764](bugs/F764-the-threshold-crept-up.md) | Each handover rounded the threshold up, from 7 of 10 to 9 of 9. One lost disk then stopped the log | B13 B23 D126 |
| [F780](bugs/F780-a-replica-with-a-limit-gave-up-the-last-hour.md) | A replica with limits that lost its disk never got the last hour's full certificates back | D54 D85 |

## The saved runs

They are the 17 that were broken at cbec5f7, the 19 that were not played then, and seven about handovers and replicas. Two shared five cores: **25 held, and 18 were broken.** A star marks a starved run.

| broken | late ticks, and the worst in ms | why |
| --- | --- | --- |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`\*, `simulated-witness-rollback-storm` | 58, 28, 56 and 56, some never served | F130 |
| `five-replicas-storm`, `simulated-five-replicas-storm` | the log stops | F130 |
| `amnesia` | 19, 20,344 | F130 |
| `mass-wipe`, `end-sit-out` | the log stops | F78 |
| `barely-able`, `simulated-barely-able` | 12, 4,941; 10, 4,129 | F89 |
| `silent-rollback-across-a-boot` | two valid certificates | F36 |
| `lossy-leader@40` | 1, 3,077 | F453; alone it held, at 2,056 |
| `flood-and-drain` | 9, 7,074 | nodes stalled; alone it held, at 1,433 |
| `handovers-and-lost-disks-in-one-boot` | 1, 3,023 | the same; 1,309 |
| `busy-amnesia@40` | 5, 4,279 | the same; 1,401 |
| `busy+flood@40` | 1, 3,104 | the same; 1,512 |
| `false-holders@40`\* | 68, 72,476, and one full certificate | the same; 1,549. The lab's clients lagged too: the recorder's longest gap was 10.6 s |

"Alone" is one more run on eight cores.

Held: `handovers-under-fire-in-one-boot`, `leader-carousel`, `consent`, `new-keys`, `orders-and-a-new-key`, `removed-and-running`, the three `one-of-two-replaced…`, and with 40 witnesses
`slow-ticks`, `five-far-replicas`, `follower-faults`, `sick-leader`, `outage-with-amnesia`, `busy-amnesia+flood`, `lying-authority`, `forgetful-majority`, `one-replica`, `lying-leader`, `churn`, `mixed-liars`,
`all-at-once`\*, `slow-witnesses`, `upgrade+flood`\* and `handover+flood`.

## The mixes

Three replicas and ten witnesses ran for up to 330 s. Clients sent changes, batches, clashing keys and differences from a zone, gave and revoked tokens, and read the log, while the roster changed every few seconds.
Unless the table says otherwise, nodes were killed, paused, cut off in one or both directions, wiped and rolled back, and packets were lost. The checker replayed the log and held the answers against it.
It checked no signature, and no tick's wait.

| mix | with | verdict |
| --- | --- | --- |
| 1 | | two false alarms: receipts were asked for with the wrong token, and a later batch stood before a difference in their statement, as it may |
| 2 | new keys | **the log stopped:** F764 |
| 3 | refused writes, and too many open files | **F700**; and a 404 within a replica's stated 2 s |
| 4 | replicas removed and added | **the log stopped:** F764 |
| 5 | two or all replicas rolled back | held |
| 6 | as 4 | a wiped replica's newest full certificate went back by one; nothing else |
| 7 | as 2, with longer faults | a newest full certificate was behind, within the stated 4 s; nothing else |
| 8 | limits on disks, ticks of 100 ms, long absences | **F780** |
| 9 | new keys, with the faults of 3 and 5, and long absences | as 7 |
| 10 | two or all disks lost, and rebuilds | held |
| 11 | 4 and 5 together | held |
| 12 | 2 and 4 together | held |

From mix 6 on the threshold was given.

## The new rows

[D112 to D127](../checker/promises/README.md) were each tried once by hand, but for D123 to D125, and so were D109 and D110. No saved run has them yet. All held, except for these and the bugs above:

- D114: with a folder in place of the token's file the answer is 401, and not 503. The code means that, and the guide does not say so.
- D122: with five of ten witnesses cut from every replica, statements went on. A batch, an order and a restart of all replicas waited while the cut lasted.
- D109: a witness that starts with a mirror which it cannot write exits. That is more than abstaining.
