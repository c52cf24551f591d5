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
| 9210279, 9219743 | the log stalled before a handover | Nearly every witness had an old or an empty disk, as in [F130](../docs/threat-model.md#what-is-not-promised). But the operators had ended the sit-outs of those with old disks, and why that did not help is **not traced** |

With those two fixes, at 68de2996, 6,800 storms of writes from seed 800,000 and 6,840 of faults from 9,300,000 all passed. No build has yet passed 20,000.
