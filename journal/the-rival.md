# The rival

## The question

The stream missed `harder/busy` on one machine, where it spends twice the packets of the path that it replaced. The design names a rival for that case: keep the changes in the proposal, let a relay's job
carry its members' addresses, and ask the missing again through fresh relays, in waves of about 5 MB. So we built that too.

It has the same ladder, the same compression, and the stream only for batches. A proposal carries up to 240 KB. Four relays share a group, and the leader sends copies to one relay in eight, who feed the others. After a late round it asks
without the changes as well. That is about 900 new lines in place of 300.

To run it, check out `4e8ddaf`, which is in this history and not in this tree. Begin with `internal/protocol/tree/wave.go`.

```
git worktree add ../rival 4e8ddaf && cd ../rival
go run ./cmd/halden-lab simulate lab/scenarios/rival/busy-silent.json --data "$DATA"
```

## The figures

Simulated at 2,000 witnesses, one run each. The stream is `3b353b2`. Times are in ms, and a cost is a witness's for each statement. All but `registry` have 300 changes a second.

| scenario | wait, p50 / worst: stream | rival | a change's p99: stream | rival | ms and KiB: stream | rival |
| --- | --- | --- | --: | --: | --- | --- |
| `harder/busy` | 250 / 325 | 376 / 413 | 1,650 | 1,375 | 8.6, 107 | 5.5, 70 |
| `harder/registry` | 264 / 807 | 609 / 1,381 | 2,118 | 2,174 | 21.1, 345 | 10.6, 236 |
| `busy-thin`: the leader has 100 Mbit/s | 259 / 314 | 453 / 535 | 1,664 | 1,472 | 8.2, 103 | 5.3, 66 |
| `busy-liars` | 336 / 511 | 616 / 1,455 | 2,640 | 2,394 | 9.0, 105 | 5.8, 96 |
| `busy-schemers` | 256 / 424 | 388 / 668 | 1,801 | 1,558 | 9.4, 122 | 6.9, 178 |
| `busy-swallowed`: 500 pass on nothing, and all paths are bad | 877 / 1,363 | 2,513 / 2,709 | they queue | they queue | 6.8, 94 | 4.7, 141 |
| `busy-silent`: the nearest 500 die, and all paths are bad | 1,703 / 2,715 | **6 of 10 late,** worst 5,819 | they queue | they queue | 5.6, 90 | 4.6, 171 |
| `thin-silent`: that, and the leader has 100 Mbit/s | 1,857 / 2,190 | **8 late** | they queue | they queue | 5.2, 81 | 8.8, 322 |
| `registry-silent`: that, at 1,000 a second | 1,649 / 2,704 | **8 late** | they queue | they queue | 12.2, 238 | 26.3, 1,372 |

With 2,000 processes on one machine, `harder/busy` for 36 s, alternately. The rival is `1b58e55`, and the stream `015808f`.

| | p50 / worst | late | a change's p99 | a witness's ms | the machine |
| --- | --- | --: | --- | --: | --- |
| the rival | 648 / 975 | 0 | 1,891 | 9 to 9.6 | 71 to 78% busy |
| | 802 / 1,409 | 0 | 2,250 | | |
| | worst 7,643 | **14** | | | |
| the stream | 1,016 / 1,891 | 0 | they queue | 11.3 | 90% busy |
| | 1,005 / 2,266 | 0 | they queue | | |

The stream's third run is in [its own entry](lean-segments.md#on-one-machine): we think that the machine was paused.

## The choice

**The stream stays.** The rival is a third cheaper, its changes are out about 250 ms sooner, and on a good run it meets the aim for one machine that the stream misses. But it breaks promise 5, and not by a margin that tuning would close.
A statement is committed before anyone has seen its changes, and cannot be taken back. If the paths turn bad just then, 1,400 witnesses must each get some 60 packets through relays that may be liars, and the leader cannot afford
to send those itself. The stream finds that out before it names them.

We tried to save it with padded hedges, and with light statements after a late round. The second starved changes that had been acknowledged, and came out again. Neither helps the first statement.

**A wrong guess:** that the rival would be the simpler. It needs the stream for batches all the same, so it is two paths for changes and two kinds of round.

The scenarios of this comparison are kept in `lab/scenarios/load/`.
