# F550: since statements are lodged, a crowded machine is late sooner

**How it showed.** In the check of the promises, as a cost of the fixes since 8fbd0fd. These are its group `large`, with 2,000 processes and the recorder, played once each and by turns on a quiet machine of 32 cores.
Each cell has the late ticks, the median and the worst wait in ms, and the share of processor time that the machine's host took away.

| | at 8fbd0fd | at 6691f41 |
| --- | --- | --- |
| `harder/schemers` | 0 of 125; 540; 1,314; 4% | 48; 2,483; 9,997; 2% |
| `bursts` | 5 of 120; 428; 5,098; 1% | 88; 4,253; 13,345; 7% |
| `failover`, with a handover | 4 of 150; 434; 3,875; 0% | 12; 535; 8,626; 0% |
| `harder/busy` | 29 of 70; 2,478; 5,031; 0% | 35; 2,990; 7,529; 0% |

The check calls all eight runs starved. Full certificates are late too: the lab missed 44 in `schemers`, and none before. The recorder saw no handover in the later `failover`, which is [F551](F551-a-stream-of-orders-held-up-a-handover.md). No run broke a promise of safety at 6691f41.
In an earlier series the host took 7 to 22%. There `bursts` had 39 late ticks before and 47 after, and `failover` 25 and 54. `busy` had 63 before, and afterwards the lab itself ran out of its 20,000 files.

**Cause.** Mostly the escrow of [F6](F6-an-old-disk-undoes-an-order.md), on the one disk that all the witnesses share. The recorder keeps adding and revoking tokens, so 600 witnesses a second or more were asked to keep a new escrow. Each replaced a file,
which takes two syncs of metadata, and votes and drafts share that disk. In `schemers` the processors spent up to 21% of their time waiting for it, against 1% at 8fbd0fd.
Lodging is the lesser cost. It is about 950 messages a second from the leader and as many answers, beside the stream's 30,000 to 60,000. With 500 processes and no recorder, so no orders, neither scenario had a late tick;
a witness took 0 to 9% more CPU than at 8fbd0fd, and the busiest replica 70 ms more for a statement.

**Fix,** in part. A witness keeps its escrow in a log that is overwritten in place, with one sync and no metadata (`escrow/store.go`). It still answers only after that sync. [F552](F552-witnesses-went-on-fetching-a-lost-escrow.md) was found on the way.
These are all the further runs with 2,000 processes and the recorder, in cells as above. The recorder's record was not checked.

| | just before the fix | after it |
| --- | --- | --- |
| `harder/schemers`, 92 s | 54 of 92; 3,111; 10,289; 9% | 0; 484; 1,093; 4% |
| `harder/schemers` | | 0 of 125; 440; 1,446; 1% |
| `bursts`, 75 s | 0 of 75; 532; 2,986; 1% | |
| `bursts` | | 0 of 120; 493; 2,577; 1% |
| `failover`, with a handover | 3 of 150; 525; 4,282; 0%; no handover | 4; 523; 4,712; 0% and 17; 537; 10,729; 0%; both handed over |

62 s of `schemers` at 8fbd0fd had 0; 580; 1,137; 2%. After the fix, the wait for the disk was 1 to 5%, and `schemers` and `bursts` missed no full certificate. `failover` missed 6 before, and 6 and 7 after.
The runs are few, and the host took most from the worst, so they do not show how much of the gain is the fix's. `harder/busy` was not played again.

**What is left.** The 17 late ticks of `failover` are not explained. The log was slowest 90 to 100 s in, after the leader was wiped.
With 1,400 approvals among the orders, a new leader's first escrow was safe only after 7 to over 25 s, and orders and the handover wait for it. Every witness fetched all their pages again, which is fixed
([F731](F731-a-new-leader-cut-the-approvals-anew.md)). Each still writes them all twice, for the claim and for the escrow, and the run was not repeated.

**Cost.** Two files of at least 16 KiB at each witness, in place of one. The file `escrow`, which only builds after 8fbd0fd wrote, is no longer read: the leader gives such a witness the escrow again.

**Tests.** `TestAFurtherEscrowTakesOneSyncAndThenMovesItsMark` holds the rule, and fails if the file is replaced. `checker/promises/check OUT '^large/'` plays the runs. They depend on the machine's speed, so CI does not judge them.
`pestered-on-few-cores` in `checker/findings` is expected to fail. It shows an overload, but has no orders: the simulator has 7 late ticks of 14 there, and had 5 at 8fbd0fd.

**A trace** of [one handover](../a-trace-of-the-handover.md) shows up to 10 cores in `halden roster approve`, five resignations, and 44 s with no approval confirmed. The command now takes 40 ms of CPU in place of 142, against a roofline of 10 to 20 that left out the 11 of starting the program.
Of the gain, 79 are from parsing each roster once, 7 from taking over unchanged lines, and 16 from not collecting. `BenchmarkApprove` times it. With that, the handover ended in five runs of six, but as many ticks were late.
In the simulator the leader also refuses a fifth to a third of the requests for blobs, since it keeps loading the escrow's pages again. A remedy made the handover sooner and the worst tick worse, and was not kept.

**Still open.** With all 2,000 witnesses on one machine of 32 cores, a leader that fails during a handover can make ticks wait up to 12 s, and keep orders and the handover waiting for a minute or more. Hundreds of changes a second make ticks late there too. Use fewer witnesses on one machine, or more machines.
