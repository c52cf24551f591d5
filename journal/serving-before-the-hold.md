# Serving before the hold

*Overtaken: a served certificate could be lost with the replicas' site, so [it is held first again](bugs/F5003-a-served-certificate-is-lost.md).*

**The problem.** A certificate was served only once enough witnesses had it on disk. That hold took 47 ms of a quiet tick's 271 in the simulator, 120 ms with real processes, and 890 of the 2,970 ms of the worst case.
To make it even that quick, the leader asked 740 witnesses, and each of them synced.

## The options

| option | the wait | what it costs | |
| --- | --- | --- | --- |
| no hold | the least | Nothing makes a witness sync its ledger. After the replicas' disks and a power cut the log halted in 2 runs of 20, and a certificate whose announcement relays dropped was gone in 20 of 20 | not safe |
| the next draft carries the certificate, and "kept" covers it | the same | 650 bytes more in every draft, a new entry in the witnesses' file of drafts, a timer of 40 ms, and the old hold besides, for when no lodging has carried it. A certificate is only on replicas for 800 ms | not built |
| **serve on the replicas' disks, and hold in the background** | the same | 200 asks a statement, and 0.1 syncs for each witness. No new message, timer or file. A certificate is only on replicas until the first of those asks arrives, within some 10 ms | chosen |

The replicas' syncs and the hold begin together, and whichever ends first lets the certificate out. So slow or full disks need no timer, and a sole replica works as before. The nearest 501 are asked only while the hold is the quicker way.

## What else had rested on the hold

The code took a served head for a held one in three places. None of the storms showed these. They were found by reading, and each now has a test.

- Orders name the head at which they were written, and a claim waits for that certificate. They now name the last one that is held.
- A new leader cannot know whether its head is held. It asks, beside its first round.
- A replica can hear that N is served, and lose the two others before it has the certificate. Its claim now looks for 3 s, and then has the stamped statement signed again.

A second reader's model found a fourth, F3561: a standby whose ledger lagged was counted, though it would drop the certificate.

## What it gains by itself

Simulated, in ms. `steady` has 2,000 witnesses, and the rest 400 with [deliveries](drafts-go-by-the-relays.md) as well.

| | before: p50, worst | after |
| --- | --- | --- |
| `steady` | 271, 299 | 225, 244 |
| its leader, ms and KiB a statement | 195; 3,394 | 175; 3,025 |
| `liars` | 318, 730 | 246, 644 |
| `quarter` | 490, 905 | 425, 765 |
| `rough/all-at-the-edge` | 2,188, 2,504 | 1,460, 1,684 |
| `attacks/spoilers-at-the-edge` | 2,062, 2,566 | 1,322, 1,795 |
| `ten-hertz` | 526, 902 | 525, 898 |

It ends [F82](bugs/F82-a-fail-over-at-the-edge.md), and nearly all of [F330](bugs/F330-lodging-in-the-worst-round.md).

## What it disturbed

- On a link of 100 Mbit/s the asks to hold now left together with the announcement, and two packets were dropped. Those asks now wait for the pacer.
- Seeded tests that failed afterwards showed three older faults. A leader that reached no witness outbid the sound one every 2 s, since its own empty drafts were the very statements that its rival published.
  A leader resigned in the middle of its renewal, when no hand-down is possible, or just before it would have served: 9 seeds of 100 had a late tick, and now none. And a leader took up to 4 s to see that its standbys' answers were being lost.

## Taken out again

A certificate that only replicas have is lost when their site fails, with no disk lost, and the brief promises otherwise. See [F5003](bugs/F5003-a-served-certificate-is-lost.md).
