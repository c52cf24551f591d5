# Forty thousand storms

One build, 082df5d0, played 20,000 storms of writes from seed 740,000, and 20,000 of faults from seed 9,200,000. That took 20 minutes on 32 cores.
**Eight failed. None lost a confirmed change or gave a wrong answer.** One never ended, and the 19 that shared its process have no verdict.

```
go test ./internal/protocol/authority -run '^TestEveryAnswerHoldsThroughAStorm$' -write-storms 20 -first-write-storm N
go run ./cmd/halden-lab simulate --seed N --seeds 20
```

| seed | what the check said | why |
| --- | --- | --- |
| 750911, 751825 | no replica served after the storm | [F1794](bugs/F1794-a-dead-hand-down-stopped-all-serving.md), fixed |
| 754421 | it never ended | [F1795](bugs/F1795-a-sole-leader-succeeded-itself.md), fixed |
| 751944 | a waiting change was not published | It added a CNAME record after a change that removed the name's records. That one's token was revoked, and the sole replica restarted. So the second no longer fitted the zone. The check excuses only the first |
| 9207860, 9217287 | two waiting changes were not published 16 statements later | Four or five leaders followed each other at four ticks a second, and then the authority lied, which ended the log. In the first, every replica still had both changes. In the second, the one that we traced was in an adopted statement |
| 9210279, 9219743 | the log stalled before a handover | [F1796](bugs/F1796-a-batch-gave-way-to-its-own-statement.md), fixed. We had guessed at the old disks, which only set the scene |

With those two fixes, at 68de2996, 6,800 storms of writes from seed 800,000 and 6,840 of faults from 9,300,000 all passed.

## Seventy thousand more

All those storms of writes were of the plain kind. Seeds from one, two and three million on add floods, rosters, signed zones and harsher losses. From f8990b9d on, each kind had a quarter.
A build was dropped as soon as there was a fix to try. The last was played until the machine was needed.

| build | writes, from seed | faults, from seed | failed |
| --- | --- | --- | --- |
| 51bed6cf | 980 from 900,000 | 980 from 9,400,000 | 900258 |
| a draft of F1798's fix | 3,300 from 920,000 | 3,320 from 9,420,000 | |
| 4d729a37 | 920 from 940,000 | 920 from 9,440,000 | |
| a52795c4 | 8,640 from 960,000 | 8,660 from 9,460,000 | 965163, 965265 |
| c070f781 | 3,320 from 980,000 | 3,300 from 9,480,000 | 9480909 |
| b5d94893 | 3,620 from 1,000,000 | 3,760 from 9,500,000 | 9500828 |
| f8990b9d | 5,220 from 600,000 in each million | 5,460 from 9,520,000 | 2601732, 3603027 |
| **1cac6dec** | 10,820 from 620,000 in each million | 11,160 from 9,540,000 | 2626202, 3620632 |

| seed | why | what followed |
| --- | --- | --- |
| 965163 | [F1793](bugs/F1793-every-retry-went-to-one-source.md) | fixed |
| 2601732 | [F1788](bugs/F1788-a-lost-piece-reordered-waiting-changes.md) | fixed |
| 9480909 | **An honest authority stamped two statements at one number.** All five witnesses had silently gone back to a snapshot, and the sole replica had lost power before the draft was on its disk | That is L1, which now says so. Under Raft the replicas' disks alone prevented it. The check excuses it if over a quarter forgot that statement, and every replica has stopped |
| 9500828 | F130: witnesses found their old signatures only after the operators had stopped looking | they look until the calm ends |
| 900258, 3620632 | a minority went on without a waiting change, as it may. The check had looked too late, or counted a removed replica | the check is mended, and both pass |
| 751944, 965265, 3603027, 2626202 | a waiting change needed an earlier one, whose token was revoked | The check excuses that if the last draft's zone shows it. For 2626202 it must also apply the waiting changes that came between |

So that build failed 2 of 21,980, both by faults of the check.

## With summed approvals

| build | writes, from seed in each million | faults, from seed | failed |
| --- | --- | --- | --- |
| 9f280782 | 2,760 from 640,000 | 2,760 from 9,560,000 | |
| 7f30680d | 2,060 from 660,000 | 2,040 from 9,580,000 | |
| d7d79cc2 | | 2,080 from 9,600,000 | 9600433 |
| 4f2eb899 | 10,400 from 680,000 | 10,400 from 9,620,000 | 2683577 |
| 1b7081fa | 3,640 from 700,000 | 3,880 from 9,640,000 | |
| d01f3dd1 | 10,000 from 720,000 | 10,000 from 9,660,000 | 9664270 |
| 19adfde3 | 10,000 from 1,010,000 | 10,000 from 9,680,000 | 1010418 |
| 25f75d5d | 3,700 from 770,000 | 3,940 from 9,700,000 | 2770166 |
| 8b3fa072 | 5,720 from 780,000 | 6,000 from 9,720,000 | 3780869 |
| **79a018ea** | 10,000 from 790,000 | 10,000 from 9,740,000 | 1792287 |
| 2f90e4ed | 3,920 from 810,000 and 3,000 from 820,000 | 3,980 from 9,760,000 and 3,260 from 9,780,000 | 9763850 |

| seed | why | what followed |
| --- | --- | --- |
| 9600433 | L1 again: all ten witnesses silently went back, and the sole replica was killed on a full disk. Two of them had not signed again, so the check did not count them as having forgotten | it now does |
| 2683577 | [F1841](bugs/F1841-a-short-answer-halved-the-filling.md) | fixed |
| 9664270 | The test was wrong. The next roster needed four of five, and two sat out: its newcomer had been wiped, and another rolled back. A handover then would have stopped the log. Left alone, the second signed again 24 s after the storm, and the roster took office 2.5 s later | the simulated operators end such a sit-out 12 s after the storm. The deadline is the same |
| 1010418 | The test is wrong. Three approvals reached a standby that had not yet heard of the proposal, and were refused. The real route catches up first, and the storm's operators skip that | `approveAll` calls `CatchUp` |
| 2770166 | [F1845](bugs/F1845-a-claim-waited-for-its-own-statement.md) | fixed |
| 3780869 | [F1846](bugs/F1846-a-draft-confirmed-an-approval.md) | fixed |
| 1792287 | The check was wrong. It demanded a batch for which no client had a 202, because most replicas knew its digest. Only a dead leader had had the batch, and that replica was being removed | without a 202, it demands a batch only if most have had it whole |
| 9763850 | A leader sent a `Published` with a field over its limit, which nobody can read. By reading, `askToHold` lists every earlier certificate that is not held, and the message takes eight | **not fixed.** It should probably wait until at most eight are left |

**79a018ea passed 19,999 of 20,000 as they were played, and passes the other with the mended check.** That mend changes no storm's course, and only drops a demand, so the rest were not played again.
The two builds before it each showed a real bug within 12,000 storms. Rarer ones are therefore likely to remain.

## Seed 9217287 again

Once a leader counted only a beat's own answer, this seed failed anew, and nothing was lost. With 30% of packets dropped, a new leader took 2.1 s to gather the backlogs, and had drafted up to statement 23 by then.
It published them in order until a lie ended the log at 29. All three replicas still had the changes five seconds later.
The check counted its 16 statements from the leader's start, though the wait for backlogs is bounded in time, not in statements. It now counts from the end of that wait, but from at most 3 s after the start.

## With jobs that give way

At 8734b6c2, 14,579 storms from new seeds were played: 7,000 plain ones from 140,000, 3,000 with a gang from 840,000, 2,000 paged from 150,000, 1,500 busy from 21,400,000, and 1,079 within one boot from 170,000. The authority that thinks played 6,000 more, from 160,000.
One failed: [840313](bugs/F2802-hand-downs-never-took-a-certified-rival.md). The paged ones first crashed the simulator, whose client read a damaged page outside its node's guard, and were played again once that was mended.
