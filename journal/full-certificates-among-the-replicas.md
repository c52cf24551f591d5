# Full certificates among the replicas

## The problem

Release 0.7.1 had 1,101 witnesses sync each full certificate before it was served ([why](one-full-certificate.md)). That was a quarter of the leader's work, and one sync in five at a witness.
A handover to new witnesses waited up to 15 minutes for it, and an outage held back the last certificates. All of it defended one case: the loss of every replica's disk, after which a client with a policy can go by a later certificate anyway.

Without the witnesses, something else must still choose between a statement's two candidates: the one that its leader closed, and the first certificate, which a successor puts in that place.

## Options

| option | verdict |
| --- | --- |
| the one with more signers wins | No. A successor has served the first, and a former leader comes back with its own: [F945](bugs/F945-a-full-certificate-on-one-disk.md) |
| Paxos among the replicas, under the leader's ballot | It needs a first phase, and a ballot in each file and message. It gains only where the votes split, and a replica that would decide is away |
| carry them in the plan | A claim need not hear most replicas, so it would not find them. And statements would share a message with what nothing waits for |
| **each replica votes once, and syncs its vote** | [Three rules](../internal/protocol/authority/full/coming.go), with no ballot and no clock. If the votes split, that one statement gets 503 until the missing replica is back. If four replicas split evenly, it gets none |

With three replicas, a standby's own vote makes the majority, so it writes once, as before. The leader writes twice.

| question | chosen | rejected, and why |
| --- | --- | --- |
| one replica is left | a leader that is current, and hears most of its set, waits only for those that it hears | most replicas, always: every client with a policy stops. `TestAReplicaThatGoesOnAloneServesFullCertificates` plays that |
| for which gaps the first certificate stands in | the last minute's | the last hour's: a leader with an empty disk would serve 3,600 others than the replicas that are away, and tell 600 witnesses that they were missed |
| when it stands in | half a second after the leader has asked all the others for their votes | at once, as at first: if two of five died as they served one, the successor split the three votes that were left at half of the seeds |
| who asks an archive | the leader, at `keep.archive` | every replica: an archive is trusted by nobody, and could give each another valid certificate |
| a replica of 0.7.1 | takes a vote for the outcome, and is asked for its answer | a new message: it could not be sent until version 8 is in use |

## Numbers

The simulator, with 2,000 witnesses, 40 s and one run each:

| | `steady` before | after | `failover` before | after |
| --- | --: | --: | --: | --: |
| the wait, p50; p99, in ms | 283; 292 | 283; 287 | 364; 952 | 363; 896 |
| the full certificate's wait, p50; p99 | 1,637; 1,658 | 1,260; 1,266 | 1,722; 4,508 | 1,318; 1,748 |
| the busiest replica's CPU, ms a statement | 192 | 144 | 146 | 104 |
| its KiB sent a statement | 3,446 | 2,397 | 2,506 | 1,762 |
| its messages sent a statement | 4,546 | 3,369 | 3,765 | 2,677 |
| a witness's CPU, ms | 2.78 | 2.72 | | |

Package `full` went from 1,612 lines to 930. Witnesses keep their side for a leader of 0.7.1, and open none of its files until one asks.

Two seeded tests draw other random numbers now, and missed their limits. Over many seeds neither is worse:

| | before | after |
| --- | --- | --- |
| `TestBugAnswersToTheFeedHideALeadersLoss`, 400 seeds: within its 2 s; median, in ms | 246; 1,745 | 259; 1,740 |
| `busy-at-the-edge`, 30 seeds: no tick over 3 s; median of the worst tick | 29; 2,658 | 28; 2,683 |

## What it gives up

The same bytes, if most replicas lose their disks or a leader goes on without most of them. And the last hour's full certificates, if all lose their disks and no archive is named. [Limit L18](../docs/threat-model.md#what-is-not-promised) says so.

## A test that failed by the deposits

`TestWitnessesOnSmallDisksKeepTheLogBetweenThem` stops each witness, fills its disk, and expects it to thin its history up to statement 384. Once a witness stopped at 338, with 672 KB free against a reserve of 461 KB.
The witness was right, and the disk was not full. Its log shows that the witnesses were replacing `deposits.00` at that moment, which takes over 500 KB at 100 statements a second. One that is stopped in the middle gets the old file's room back afterwards.
That file is gone, but others are replaced too. So the test now fills a disk again if its witness has its reserve and has not thinned enough.
