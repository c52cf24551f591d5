# An hour of trying to break one consensus

The new authority had passed the runs that were written for it. This check, by a model that wrote none of its code, drew new faults for 63 minutes, with real processes under load.
Up to six runs at once shared five cores, which were often all busy.

**It found no loss, wrong answer, evidence or panic, and the log always resumed.** It found one new way for changes to stop, and several runs had late ones.

## What is new

**After every replica has lost its disk, changes waited for up to a minute.** The fix of F1789, made meanwhile, has ended most of that. What follows is from before it.
The ticks resume in seconds, but they are empty, and every change gets 503.
A leader takes no change until it has read back the keys of the last 600 statements or more. `catchup.ReadBack` fetches each payload of over 16 KiB only when the one before has come.

| before all three disks are lost | played | then |
| --- | --- | --- |
| no batch | processes, no delay | a change is confirmed after 4.4 s |
| 30 batches of 2 MB | processes, no delay | after 8.4 s |
| 98 batches of 137 KB | processes, with delay and 1% loss: [`batches-and-lost-disks`](../checker/scenarios/batches-and-lost-disks.json) | 17 empty statements |
| 59 such batches in ten minutes | simulated, 20 witnesses | 12 empty statements |
| 295 in ten minutes | likewise | 54 empty statements |
| the same, at f8990b9d, which has the fix of F1789 | likewise | 9 empty statements |

The lab reports nothing, since it covers no tick once all replicas have been wiped, even with `replicas_needed` at 1. If only the leader is wiped, and its successor is killed 14 to 18 s later, no change takes over 3.1 s (three simulations with 295 batches).

## The runs

### An operator who works on

[`checker/ordeal`](../checker/ordeal/run) was written for this. Its faults come in bouts, often at the moment when an order is confirmed, and often while 30% of the witnesses are away.
They are kills, pauses, one-way cuts, lost packets, a path that passes only small ones, full disks, replicas' clocks that are up to eight days off, and old or empty disks of any or all replicas.
With `careless`, replicas also get one another's folders, lost and damaged files, a backup copied over a live folder, and different intervals.

Its clients repeat changes at any replica, race two under one key, and send bundles, batches of up to 2 MB and whole zones. They reuse tokens' names, give up orders halfway, remove replicas that run on, change keys, and hold a primary back with `halden serial`.
The recorder runs beside them, and its check is part of the verdict. Ticks are not timed.

```sh
checker/ordeal/run OUT CHORES SEED SECONDS WITNESSES INTERVAL
```

| seed | chores | seconds | witnesses | interval, ms | confirmed changes | confirmed orders | handovers | verdict |
| --: | --- | --: | --: | --: | --: | --: | --: | --- |
| 1 | zones,members | 70 | 14 | 500 | 4,158 | 21 | 0 | two bugs of the script |
| 2 | keys,primary | 70 | 14 | 500 | 6,732 | 21 | 2 | the same |
| 3 | zones,members | 240 | 14 | 500 | 14,749 | 154 | 0 | held |
| 4 | keys,primary | 240 | 14 | 500 | 17,749 | 128 | 6 | the primary died; the rest held |
| 5 | keys,zones | 240 | 10 | 250 | 19,812 | 135 | 5 | held |
| 6 | members,primary | 240 | 7 | 1,000 | 12,226 | 167 | 0 | held |
| 7 | zones,members | 240 | 110 | 1,000 | 2,701 | 33 | 0 | **135 late changes;** starved |
| 8 | keys,members,zones | 240 | 14 | 500 | 14,140 | 130 | 5 | **3 late changes** |
| 11 | careless,zones | 200 | 14 | 500 | 20,781 | 146 | 0 | held |
| 12 | careless,keys,members | 200 | 14 | 500 | 11,597 | 97 | 5 | **7 refusals to start** |
| 13 | zones,keys | 1,000 | 10 | 1,000 | 42,133 | 465 | 9 | **549 late changes, and an exit;** starved |
| 14 | careless,keys,zones | 240 | 14 | 500 | 16,530 | 149 | 9 | held |
| 15 | careless,primary,members | 240 | 7 | 500 | 14,888 | 176 | 0 | held |
| 16 | careless,keys,primary | 240 | 10 | 500 | 17,330 | 135 | 4 | held |
| 17 | quiet | 400 | 10 | 200 | 34,042 | 44 | 0 | held |
| 18 | keys,members | 240 | 10 | 500 | 15,288 | 109 | 4 | held |
| 19 | quiet,keys,careless | 300 | 7 | 200 | 24,451 | 34 | 3 | held |
| 20 | keys,zones,members | 230 | 110 | 1,000 | 5,978 | 71 | 2 | **28 late changes;** starved |
| 21 | members,keys | 200 | 420 | 2,000 | 4,718 | 24 | 1 | **140 late changes;** starved |
| 22 | careless,keys,zones,members | 200 | 10 | 500 | 11,999 | 120 | 5 | **an exit** |
| 23 | careless,primary | 400 | 7 | 250 | 28,567 | 274 | 0 | held |
| 24 | zones,members | 240 | 20 | 250 | 18,484 | 167 | 0 | held |
| 25 | careless,quiet,zones,members | 290 | 10 | 250 | 23,040 | 67 | 0 | held |
| all | | | | | 382,093 | 2,867 | 60 | |

Seeds up to 19 ran at 51bed6cf, 20 and 21 at 4d388e32, and the rest at b5d94893. Seeds 9 and 10 were not played. A late change is one violation of the recorder's "later changes go on".
After the hour, seed 26 ran at f8990b9d (`careless,zones,members`, 150 s, 10 witnesses, 500 ms). It had 9,177 confirmed changes, 113 orders, and **two exits;** the rest held.
The script grew meanwhile. Late copies of refused changes came with seed 11. Damaged witnesses, `--rebuild`, SIGTERM and new keys for all witnesses came with 16.
Its verdict saw each of five violations that were planted in the record of seed 21: a lost statement's changes, a change published twice, a mixed zone, undone orders, and a refused change that was published.

### The others

All but the last row ran at 51bed6cf.

| run | verdict |
| --- | --- |
| the group `hour` of `checker/promises/check` | held, though starved. 786 full certificates were kept for 59 minutes |
| `tempest-and-removals`, seed 3701, 330 s, at 200 ms | held. It had late changes, which a tempest does not judge |
| `tempest-and-handovers`, seed 3702, 330 s | likewise |
| nine drawn scenarios of 170 s under `checker/play`, 37002 to 37010, which also had wrong clocks of witnesses | held. Each had under ten covered ticks, so they say little about time |
| drawn scenario 37001, with a flood | **243 late changes;** starved |
| drawn scenario 37011, kept as [`five-far-replicas-storm`](../checker/scenarios/five-far-replicas-storm.json) | **1,081 violations for late changes, and a witness left out of four full certificates;** starved |
| 37011 simulated at 4d388e32, and with more room at b5d94893 | held |

## Why each failed

| run | cause |
| --- | --- |
| 13, late changes | The longest gap, 98 empty statements, was the reading back, drawn out by more faults and by starving. The shorter gaps were not traced one by one |
| 7, 20, 21, 37011 | Replicas stalled for want of a core, and the lead moved every few seconds, even with no fault in force. Each new leader judges the waiting batches again ([F1701](bugs/F1701-an-inherited-batch-holds-up-every-change.md)). In 37011 no batch came out for 40 s after the last fault. This is read from the logs, and only 37011 was played again with room |
| 8 | The leader's removal from the list was confirmed, and both others were then paused for 22 s. It went on publishing empty statements, and answered 503 |
| 37001 | The flood's queue was lost with all three disks, and the repeats came in another order. None of them had been confirmed |
| 13, 22 and 26, the exits | A witness's writes began to fail while it was starting. It exited with 1 and named the file, where a running witness abstains. It started once the disk took writes |
| 12 | The file `identity` was damaged, and the replicas asked their operator to delete it. The script now spares that file |
| 4 | Knot ended without a word just after it had notified a killed replica, probably of SIGPIPE, which it now ignores. The versions that were held back then stayed so, rightly |
| 1, 2 | The script revoked, without end, a token that had never been added. It also missed that a whole zone removes a name, after which a CNAME fits there. With that mended, both records had only the first failure |

## Not tried

Liars, lost unsynced writes, signed zones, pruning, new machines, upgrades, and more than 420 witnesses.
