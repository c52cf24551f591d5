# A quick handover

## The problem

A handover among 2,000 witnesses had three costs that its size does not call for.

- To replace one witness, all 525 KB of the roster went to every witness.
- Each approval took a pairing on the protocol's goroutine, and another at the leader. In the simulator, 1,000 a second held ticks up. The write API hid that by taking only 100 a second at each replica.
- A witness checked 16 new keys every 2 s, so 2,000 took four minutes, for about 1.3 s of work.

## The roster

| option | verdict |
| --- | --- |
| a statement that names a difference | No. The format is fixed, and every client would need the roster before |
| offer the roster before it is approved | Approvals can take days, and a witness drops a spare batch after ten minutes |
| zstd, with the present roster as its dictionary | Not tried. Lines are the unit of change, and [copying them](../internal/protocol/rosterdiff/rosterdiff.go) needs no window or level |
| **offer the difference as an ordinary batch** | The stream needs no change. The witness makes the file, checks its digest, and says that it keeps the difference once it keeps the file |

The leader sends the whole file before version 8 is in use, and if the difference is over half of it. A witness that has missed the difference fetches the whole file from its neighbours. Each witness still hashes and stores the whole file.

## The approvals

The plan was to verify them as a sum. That is unsafe as it stands: two wrong signatures can cancel, and if only one of them is kept, the handover's aggregate is wrong. Random weights mend that, but a stranger's forgery then spoils each sum that it is in.
All 1,400 single checks take 1.4 s of one processor, once in a handover. So [they stay single](../internal/protocol/authority/succession/approvals.go), and one job at a time does them in the background. A replica now takes 500 a second.

## The keys

[The slow pace](two-thousand-new-keys.md#the-first-pace-was-wrong) was for witnesses that share a machine. Now the pause between steps begins at 2 s, and shrinks by a quarter each time, down to 100 ms.
A step that takes twice as long as the quickest has waited for a processor, and makes the pause four times as long. With a processor of its own, a witness needs about 20 s for 2,000 keys.

## Numbers

`BenchmarkRushOfApprovals` in `lab/sim` plays `steady` without its faults, with 2,000 witnesses. One of them is replaced, and 1,400 approvals go to the three replicas in turn. One run each:

| approvals a second | 200: before | after | 1,000: before | after |
| --- | --: | --: | --: | --: |
| from the last approval to the handover, in s | 2.37 | 2.37 | 6.98 | **2.97** |
| ticks over 500 ms | 1 | 1 | 5 | 1 |
| the worst tick, in ms | 1,264 | 1,263 | 1,681 | 1,252 |
| KiB that a witness sent in the run | 1,111 | **157** | 1,135 | **123** |
| packets, in millions | 2.71 | 1.12 | 2.87 | 0.96 |

So the difference saves bytes and packets, and no simulated time. The background checks save the time. The one slow tick that is left follows the handover: that statement must be empty, so its changes wait for the next.

With real processes on a crowded machine, one run each: among 150 witnesses, 105 approvals at 1,000 a second were all answered in 1.9 s, and the handover came 3.9 s after the last, with no late tick.
`-crowd 48` went through its four handovers, at which no statement took over 300 ms. Neither 2,000 real processes nor 2,000 new keys were played, so the 20 s are computed.
