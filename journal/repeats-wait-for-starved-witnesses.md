# Repeats wait for starved witnesses

## The problem

On one full machine, the leader of 2,000 witnesses took 12 times the CPU and 20 times the bytes of a sound run for each statement ([F5097](bugs/F5097-starved-witnesses-overload-the-leader.md)). Nobody knew what it was sending.

So we counted, by kind of message. In the simulator 600 witnesses shared six cores, at 20 changes a second, and from 8 s to 25 s all their work took several times as long. With real processes, 280 witnesses lost disks in waves, and were pinned to one core for that time.
The table has the messages that the three replicas sent in a second, at cf0c1369.

| | simulated: sound | work takes 4 times as long | 10 times | real: sound | pinned |
| --- | --: | --: | --: | --: | --: |
| proposals, directly | 79 | 1,735 | 2,317 | 25 | 827 |
| drafts, directly | 59 | 1,112 | 671 | 194 | 849 |
| requests to hold | 309 | 769 | 822 | 220 | 615 |
| certificates | 58 | 478 | 129 | 56 | 144 |
| orders | | | | 50 | 472 |
| symbols of changes | 88 | 86 | 54 | 58 | 67 |
| KB of all kinds | 531 | 3,684 | 3,830 | 596 | 2,479 |
| pairings | 3 | 16 | 6 | | |

It is the repeats, of four kinds. Segments, catching up and audits, which we had suspected, are small. The log made a quarter to four fifths of a statement a second meanwhile, which gives the factor of 20.
The logs showed one thing more: the leader resigned, up to twice in a run, because another replica's poll of 21 witnesses had by luck been answered sooner. Each new leader began by asking everyone.

## The decision

**The leader holds back only once it has proof that no tick is promised.** That proof is that over half of the witnesses have taken over 1.2 s to answer one proposal, or 2.4 s for one draft, which no able one does.

An answer does not say which ask it is for. Timed from the first, a lost packet or an outage would look like slowness. So each is timed from the last ask of that witness, which can only be too short, and the last of several answers gives the true time.
The pacer keeps the times, since every part that repeats already has it, and it sees the answers that come after a lodging or a round has ended. [The protocol's page](../internal/protocol/README.md#when-witnesses-are-starved) lists what follows from the proof.

## What each step gained

One simulated run each, as above. Cells have the KB that the replicas sent in a second from 13 s to 25 s, the worst wait in ms, and the statements of 40. The waves are `disks-lost-all-the-time` with 20,000 names.

| | 4 times | 6 times | 10 times | waves, 3 times | waves, 5 times |
| --- | --- | --- | --- | --- | --- |
| before | 3,822; 4,326; 37 | 3,870; 9,822; 33 | 3,703; 14,430; 27 | 4,225; 3,798; 39 | 4,247; 9,596; 33 |
| repeats wait, also on slow paths without loss | 1,902; 3,942; 38 | 2,085; 9,700; 33 | 1,750; 14,558; 29 | 2,879; 3,442; 40 | 3,129; 11,277; 33 |
| and no relays, no resigning, orders wait | 1,857; 3,750; 40 | 989; 7,538; 37 | 623; 14,651; 29 | 2,453; 3,186; 40 | 1,210; 8,334; 34 |
| and one statement at a time | 2,113; 3,546; 38 | 639; 6,366; 32 | 438; 12,949; 28 | 2,320; 3,122; 39 | 1,046; 6,518; 32 |
| the third row, but only after answers of over 1 s | 1,743; 3,754; 40 | 889; 7,778; 35 | | 3,136; 3,378; 40 | |
| **kept:** the same, with the proof above | 2,399; 3,894; 38 | 1,306; 7,882; 34 | 838; 14,341; 30 | 4,152; 3,613; 40 | 2,269; 8,990; 34 |

In every run the ticks were on time again within 2 s of the end.

## With 2,000 real processes

On a quiet machine of 32 cores we played 28 s of the waves, with 10,000 names and 10 changes a second. From 3 s to 20 s the witnesses were pinned to six cores. The runs went by turns, and the figures are of the whole run.

| | late ticks of 28 | statements | the leader's CPU for one, ms | its KiB |
| --- | --- | --- | --- | --- |
| before | 22, 22, 21 | 17, 18, 16 | 707, 662, 762 | 17,650; 15,773; 16,135 |
| after | 19, 26, 18 | 17, 15, 17 | 675, 803, 660 | 15,649; 16,908; 11,534 |

**That is no gain beyond the noise.** In all six runs ticks still took 1.6 to 5 s at the end, 8 s after the witnesses had all cores back.

Two more runs of the kept design counted what the replicas sent in a second. The second had no waves.

| | with waves: drafts; proposals; KB of all kinds | without |
| --- | --- | --- |
| 0 to 3 s, sound | 18; 278; 1,240 | 1,917; 956; 2,885 |
| 4 to 9 s | 8,128; 3,891; 14,365 | 4,838; 3,490; 8,838 |
| 9 to 14 s | 6,052; 2,401; 11,329 | 4,233; 2,646; 7,556 |
| 14 to 20 s | few; 727; **2,081** | 5,498; 5,100; 11,570 |
| 23 to 29 s, with all cores | 3,851; 5,829; 13,592 | 1,353; 1,323; 3,242 |

So the waste is the same repeats, and it ends once the leader has its proof. But with waves the proof came only after 10 s, and without them never, though ticks took 9 s.
Our reading is that real witnesses are late by very different times, so that over half are seldom late for the same question, and that each repeat restarts the clock. With waves, the machine had no idle time even when it had all its cores.

## What lost

- **A proof from any answers of over 1 s in the last 3 s.** It came sooner, and also on the worst able paths, where eight simulated cases then had late ticks. The cause that we traced was a proposal that the hold sends again, and that was not timed. But a draft also waits for its changes there, so we kept the stricter proof.
- **Waiting on slow paths too, unless the last round was lossy.** It saved a fifth of the bytes in one run of five. But loss shows a round later than slowness does, and `TestLossCostsNoSecondRoundTrip` then had a round of 1,980 ms, where it allows 1,760.
  It was one more case in `judge`: without loss, and with a median `m` over 250 ms, a gap of `min(2m, 950 ms − m)`.
- **One statement at a time.** No draft was made while starved witnesses had yet to sign the last. The worst wait fell by up to a fifth, but there were fewer statements. Sit-outs are counted in statements, so wiped witnesses would be away for longer just when they are needed.
- **[A lodging that backs off](a-lodging-that-backs-off.patch)** to one ask a second, without any proof, once it is 1.4 s old and answers still come. It was meant for the first seconds of a starvation. In those the replicas sent 2,986 KB a second against 3,101 at 10 times, and 3,468 against 3,652 with waves at 5 times.
  It may gain more with real processes, whose answers trickle in all the time, and that is the next thing to measure. On lossy paths it would put off the repeat for a lost answer to a draft that has waited for its changes.
- **Going on by the relays,** which is the only way to cost as little as a sound round at any size. We did not build it: a piece would wait in three starved queues, and a stamp is fresh for only 5 s.

## What stands in the way

The proof comes late or never with 2,000 real processes, as above. A looser one must not come on the worst able paths, where it stops the log for seconds.

Between a sound network and a starved one, answers take 0.3 to 1.2 s. The worst able paths look the same, and [their sum](../internal/protocol/README.md#the-sum) has no time to wait for a lost ask. There the leader still sends three to five times the bytes of a sound statement.
To tell the two apart, a witness would have to say how long an ask has waited for its processor. That takes a new version of the protocol.
