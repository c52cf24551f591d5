# The whole check at e9f67b1

Someone who wrote none of the code played every ordinary run of [the check](the-check-of-the-promises.md), 36 of them new, and the group `large`.
Only F36, F670 and F780 lost anything or gave a wrong answer. Of [the 181 promises](../checker/promises/README.md), 149 held, 18 were broken in a run,
10 more are broken by an open bug that no run met, and 4 were not checked. A first verdict stands, and a star marks a starved run.

| runs | at | on | held | broken |
| --- | --- | --- | --: | --: |
| `large` | d896939 | a quiet machine of 32 cores | 1 | 3 |
| `wider`, `flood-and-drain` and `late-revoke` | d896939 | 4 lanes and 12 cores | 31 | 0 |
| `core` and `findings`, as they were | e9f67b1 | 7 lanes and 12 cores | 116 | 17 |
| the new ones | e9f67b1 | 10 lanes and 12 cores | 31 | 5 |

Every run that is not named below held. Apart from `large`, the machine did other work too.

## With 2,000 processes

| run | late ticks | median and worst, in ms | verdict | [before](bugs/F550-less-room-on-a-crowded-machine.md) |
| --- | --- | --- | --- | --- |
| `bursts`\* | 0 of 120 | 421, 2,280 | held | 0; 493, 2,577 |
| `busy`\* | 0 of 70 | 1,197, 2,826 | **broken,** F84: one full certificate was late, and 52 times a witness was left out of four in a row. Hundreds of witnesses stalled each second | 35; 2,990, 7,529 |
| `failover+handover`\* | 1 of 150 | 502, 3,002 | **broken,** F550: the leader was wiped just as the roster changed | 4 and 17; 537, 10,729 |
| `schemers`\* | 0 of 125 | 358, 1,065 | **broken,** F84: one witness, which logged stalls, was left out of four in a row | 0; 440, 1,446 |

## The ordinary runs

At d896939 none was broken or starved. So `late-revoke` and `policies`, which were broken at ca71715, hold again. These were broken at e9f67b1:

| broken | late ticks, and the worst in ms | why |
| --- | --- | --- |
| `silent-rollback-across-a-boot` | | F36: two valid certificates, and a published change is gone |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm`\* | 47, 33, 52 and 127, some never served | F130: the log stops. The last also had 503s, as below |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | 54, and none | F130: the log stops |
| `amnesia` | 19, 20,330 | F130 |
| `mass-wipe`, `end-sit-out` | | F78: the log waits for an operator |
| `barely-able`, `simulated-barely-able` | 12, 4,738; 11, 9,138 | F89 |
| `flood-and-drain` | 63, 85,843 | overloaded cores, F380. Changes were late, and replicas said 503 for up to 25 s. With room: 0, 1,447 |
| `leader-carousel`\* | 13, 14,899 | the same. With room: 0, 1,314 |
| `handovers-and-lost-disks-in-one-boot`\* | 7, 4,543 | the same. With room: 0, 1,303 |
| `five-replicas-storm-in-one-boot` | | replicas said 503 for a few seconds of two full certificates that others had served, [as at 7fc872c](the-check-of-the-promises.md#at-7fc872c) |
| `batches-under-fire` | | **new:** see below |

The three overloaded runs turned late within the same seconds, in which replicas stalled for up to 3.7 s. "With room" is one more run, on 4 lanes.

**`batches-under-fire`** pauses three replicas of five, with the leader, 200 ms after a tick. Witnesses then served that certificate, and a replica without a fault said 503 of it for 22 s, until the three woke.
That is no wrong answer, but the check allows 15 s. With room it was broken in the same way.
One run each at ca71715 and d896939 held, but no node served the certificate during the pause there. So those did not meet the case, and its age is not known.

## The new runs

They check 42 rows that had no saved run, and meet three open bugs.

| broken | why |
| --- | --- |
| `held-up-revocation` | F670: a revocation without a date ended a later token |
| `rebuild-with-little-room`\* | F780: a change was published twice |
| `first-limit-on-a-full-disk`\* | F806: nothing was freed |
| `token-files` | **new:** `halden token revoke` keeps the token's file if no replica answers, where the guide says that it deletes it first. It sends no order then either |
| `false-snapshots` | the script's fault. The client refused the snapshot, but its timeout hid the message that the script wanted. The script now demands only the refusal, and held |

Each was tried one to three times while it was written. Not counted, since the script was at fault: the first tries of `newcomers`, `late-withdrawal`, `unsigned-zones`, `stale-full-certificate` and `primary-and-hand`,
and two of `failing-calls`. The first `first-limit-on-a-full-disk` held, because it did not ask whether anything was freed. The line that breaks `token-files` first broke `main-token`.

At 3f4358b all but `overdue` were played again: 31 held. `first-limit-on-a-full-disk` is among them, for F806 is fixed. `held-up-revocation`, `rebuild-with-little-room` and `token-files` were broken as before.
One line of `late-withdrawal` was broken too. It repeated a withdrawal under one date from the moment of the handover, and got no 409. An old date rightly gets 503 (D112). It now dates each repeat, and held eight times of eight.

Still without a run: B19, which takes many machines, and D71, D108 and D138, which take a forger.
