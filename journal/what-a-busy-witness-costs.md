# What a busy witness costs

*Symbols now have [a socket of their own](work-off-a-busy-ticks-path.md), so a pause holds up no round.*

## The problem

`harder/busy` puts 300 changes a second through 2,000 witnesses. On one machine of 32 cores a witness took 12 to 18 ms of CPU a statement, and
the run needs about 9 to fit. A statement has about 100 KB of changes, for which a witness sends 235 KiB and takes in as much.

We expected to find work that was done twice. `perf` showed none worth having: the digests of the changes were 1.4% of a witness, and
`Witness.Wake` was 3%. The first profile also misled us, since it was taken on a starved machine, where packets gather by themselves. What
a wake-up costs does not show under one name anyway. It is the scheduler, and then cold caches in everything that follows.

## Reading symbols in batches

A block's symbols come by 64 different ways, over about 200 ms. Now, once a symbol of a large segment has come, the reader leaves the socket
alone for 20 ms, and a timer takes the socket's place in our epoll (`moderate_linux.go`). We had [tried this before](what-a-packet-costs.md) with 2 ms
and 15 packets, and gained nothing. It needs a long pause and many packets.

A long pause must not hold up a round, so there is none from a proposal until its certificate, or for 300 ms. Our first version had only the
300 ms, and `strace` showed the next tick's first segment arriving inside them, one packet to a wake-up.

We thought of a second socket, to which the kernel would steer symbols, so that nothing else would ever wait. But packets are sealed, and a full
proposal is as long as a symbol. It would have needed a mark in the packet's form.

## The figures

`harder/busy` for 25 s. The networks of each column ran side by side, the first two on a machine that was busy with other work. Each cell is the mean
witness's ms of CPU a statement, and its MiB.

| | 100 witnesses | 64 | 96, twice |
| --- | --- | --- | --- |
| before | 18.9, 20.5 | 18.9, 20.6 | 18.5, 20.4; 18.2, 20.4 |
| pauses, but none for 300 ms after a proposal | 15.6, 19.7 | | |
| **A:** the certificate ends that time | | 14.3, 20.7 | |
| A, and collecting at half of the live heap instead of a fifth (not kept) | | 13.9, 25.0 | |
| **B:** A, and small runs in the trie for a busy second | | 14.2, 18.4 | 13.4, 18.2; 13.4, 18.4 |
| **C:** B, and a look at the garbage every 2 to 4 s instead of 1 to 2 | | | **12.9, 20.0; 12.8, 19.8** |

In the last column the median wait was 271 and 266 ms before, and 268 and 267 with C. The lab's own share, most of it the emulator's, fell from 0.9
cores to 0.7, since the sender of a packet pays for waking its receiver.

| 45 s, before and with C | ms of CPU | MiB | median wait, ms | worst wait, ms |
| --- | --- | --- | --- | --- |
| `steady`, 64 witnesses | 4.72, 4.67 | 8.1, 8.1 | 325, 323 | 355, 375 |
| `bursts`, 96 witnesses | 8.67, 7.36 | 11.9, 12.5 | 254, 253 | 344, 405 |

While a batch is flowing, a proposal can find its relay and then a member in a pause, which costs that round up to 40 ms. The simulator does not
know of pauses.

A busy second was over the 512 steps that the trie took for "a few edits", so each edit copied and hashed a run of 2 KB. With 2,048, applying a second takes
319 KB instead of 547, and about a tenth less time. But the collector has more nodes to visit, and the witness's CPU hardly moved. B's gain is the memory, which C spends.

## The replicas

On the starved machine a quarter of the replicas' CPU was in `tendRequests`. Each new request, and each that was due to be sent again, had the
replica look at all that waited, so a backlog made itself worse. Now it rests for a millisecond for every hundred that wait. For 1,000 requests in 100 ms that is
16,841 looks instead of 875,349. Without a backlog it changes nothing, and the leader's 300 ms a statement are mostly the scheduler, HTTP and Raft.

## What is left

That is 30% less, which would make the 12 to 18 ms of the full run 8.4 to 12.6. It may be less of a gain there, since a saturated machine gathers packets anyway.

| share of a witness, with B | % |
| --- | --- |
| taking packets in: the kernel, the seal, decoding | 14 |
| applying the changes | 13 |
| collecting garbage | 12 |
| sending, three quarters of it in the kernel | 11 |
| the scheduler | 9 |
| decoding blocks, and checking symbols | 7 |

Nearly nine tenths of the emulator is the kernel, and we found nothing to take out of it. By the profile, one `sendmmsg` for a whole group would save a witness about 1%,
and so would each copy of the changes that we might avoid. We did not write those. The next real gain is fewer packets.
