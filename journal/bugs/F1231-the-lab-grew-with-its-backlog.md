# F1231: the lab grew to 18 GiB at 6,000 changes a second

**Cause.** Each unanswered change had goroutines and a connection to every replica, with no bound, and the heap could grow to five times what was live.
The lab also ran out of open files.

**Fix** ([`write.go`](../../lab/load/write.go)). Changes queue once 4,096 more are unanswered than were answered in the last 3 s. The collector has its usual setting:
the other dated from when the switch was in the same process. The history is still kept in memory, so that grows with the run.

| 6,000 a second for 40 s, with all processes on three busy cores | peak after 70 s | open files |
| --- | --: | --: |
| before | 6.7 GiB, and rising | all 20,000 |
| the usual collector, and a fixed bound of 16,384 | 3.7 GiB, and rising | nearly all |
| the usual collector, and this bound | 1.5 GiB, and level | 14,300 |

**Test.** `TestUnansweredChangesAreBoundedAndMarkersPassThem`.
