# What earns its place around the runtime

## The problem

Several hundred lines steered Go's runtime, or went around its network calls, and each had been added for the old tree. The rule for keeping one is that without it a tick is late, the wait
moves by 2%, or a node's CPU by 10%. So we gave each a switch and took it out. All figures are ms of CPU a statement, on a machine that was busy with other work.

## Small networks, side by side

`steady` with 60 witnesses for 40 s, and `busy` with 30 for 30 s. Each row takes one more thing out of the row that it names. No tick was late, and the median waits were within 290 to 314 ms and 289 to 294 ms.

| without | `steady`: a witness | the leader | `busy`: a witness | the leader |
| --- | --- | --- | --- | --- |
| nothing | 4.30 | 29.8 | 18.2 | 276 |
| letting packets gather for 2 ms | 4.32 | 29.0 | 18.7 | 289 |
| our raw socket calls and epoll; x/net's `ReadBatch` instead | 4.51 | 32.5 | 20.0 | 307 |
| **A:** the same, with package net's plain calls | 4.55 | 32.3 | 19.5 | 300 |
| A, and raw calls for HTTP | 4.49 | 32.5 | | |
| A, and the alarm | 4.50 | 31.3 | | |
| A, and timer slack | 5.38 | 37.6 | | |
| A, and all three | 5.53 | 43.7 | 27.8 | 387 |
| A, and `procs` | 4.51 | 45.3 | 19.5 | 303 |
| A, and early collection (`heap.go`) | | | 19.2 | 298 |

**We took that for a verdict on the raw socket calls, and it was wrong.** We wrote the version with the library, 220 lines shorter, and only then ran it at full size.

## The leader of a large network

`steady`. Runs of 2,000 were one after the other, so the share of the machine that was busy is given. The others were side by side, and starved the machine, so that waits were long for all.

| witnesses | our calls | x/net, and a sleep of 2 ms when packets are thick | the library's calls, no sleep |
| --- | --- | --- | --- |
| 400 | 43 | | 43 |
| 2,000 | 80 (70%), 68 (36%); without gathering, 62 (41%) | 72 (41%), 121 (63%) | 100 (46%), 96 (43%), 103 (67%) |
| 1,000, side by side | 117 | | 156 |
| 800, side by side | 158, 345 | 203, 568 | 226, 538 |

The last two columns were also without the alarm and the raw calls for HTTP. A witness's figure moved by up to 12% at 2,000, and the median wait was 268 to 285 ms in all those runs.
One run with the sleep was as cheap as ours, and three were not. We do not know why the gap opens only with size. The leader of 2,000 takes several times as many packets, and each ordinary call wakes the monitor thread.

## What we did

| | | because |
| --- | --- | --- |
| gathering, and its timer | gone | nothing was lost without it, even at 2,000 |
| lulls | gone | the new tree does not ask for them |
| one write for many packets (`UDP_SEGMENT`) | gone | what is sent in bulk now is symbols, of one packet each. We did not time catching up without it |
| raw calls for HTTP | gone | no gain, and their cost does not grow with the roster |
| the transport's Reed-Solomon code | gone, with its lane | a proposal is one packet. One parity stays, from `crypto/subtle`, for Raft and for chunks |
| raw socket calls, behind an epoll of our own | kept | a quarter to a half of the leader's CPU at full size, and more when the machine is starved |
| the alarm | kept | nothing in small networks, but it was never taken out alone at full size, where it may be part of that gap |
| timer slack | kept | 16 to 18% |
| `procs` | kept | 40% of a quiet leader |
| early collection | kept, against the rule | it saves no CPU, but the rule forgets memory: a witness takes 19.5 MiB with it and 27.0 without in `busy`, and 7.7 and 9.2 in `steady` |
