# Everything is paid for

## The problem

What a peer could make a node do was bounded in four places, each in its own way: debts in the witness, a budget in catching up, a mute
list in the replica, and an allowance in the transport. A hostile reading went between them.

- The tree saw each message before the debts did, so false stamps were verified for free, and requests for addresses had no bound at all.
- A message of one shard that reused the serial of an unfinished one skipped the transport's limits. One witness grew another from 21 to 208 MiB in 4 s.
- A stranger's packet with a made-up replica's name cost 4.1 µs and 2.6 KB, since a key was derived for it.
- `/status` and `/metrics` ran on the machine's goroutine as often as anyone asked, and readers could hold every connection that a submitter needed.

The common fault was that a bound was something that each author had to remember.

## One rule for each message

A message cannot now be registered without its senders, its size, its dearest work and its rate, and [`budget`](../internal/protocol/budget) is the
first line of both machines' `Receive`. It runs on the machine's clock, so the simulator has it too. The threat model's table is generated from the registry.

The hard part is the budget for all peers together, since liars can drain it.

| option | why not, or why |
| --- | --- |
| a rate for each peer only | 500 liars get 500 times what an honest peer ever needs at its peak |
| and one for all, first come first served | liars come first |
| a fair queue | it holds messages, and so memory, and a late proposal is of no use |
| the second half of the budget for peers without debt, as catching up had | it has a hard cap, but an honest peer's turn is left to chance |
| **a small allowance that is each peer's own, and a large one for which they compete** | chosen. Nothing that others do touches the first, and the sum is bounded by the roster |

Replicas are not rationed by the machine at all, and have their own way into it. So "the leader is not starved" needs no argument about rates.

Rates cannot tell a forged certificate from a good one, and an honest relay must be allowed ten a second. So fines stay, for checks that were wasted. They
used to be blind to numbers: 500 liars could each waste 50 checks of a stamp a second, which is over a core. Fines are now 16 times as high while many are being paid, and
the test of 500 liars holds them to 1,600 such checks or 51 pairings a second.

**A wrong guess:** that a fixed own allowance would do for the bytes of catching up. One 512th of half the budget is 4 KB a second, and in the test with six greedy peers the honest one
got nowhere. That allowance is now divided among those who are really asking.

A search of strategies then showed that a budget in bytes is not enough either. A replica's 40 MiB a second is three times a link of 100 Mbit/s, so its answers also wait for the pacer.

## The transport

Looking for the kind of fault found four more of it.

| | before | now |
| --- | --- | --- |
| the first shard of a long message | allocated all 256 KiB | takes its own size |
| messages that wait for the machine | 31 for each peer, of any size | counted in bytes, together with unfinished ones, for each peer and for all |
| answers that are never confirmed | 4 MiB for each peer and lane | 32 KiB or one message, once all hold 8 MiB |
| pings, and repeats of a confirmed message | answered without limit | charged like messages |

Serials are random now, so a receipt takes having seen the message.

A stranger's packet, without its system calls (`BenchmarkStranger`, on a busy machine):

| it claims to be | ns | bytes allocated |
| --- | --- | --- |
| nobody | 155 | 0 |
| a made-up replica | 146, where it was 4,100 | 0, where it was 2,600 |
| a witness of the roster | 436 | 0 |
| a real replica | 507 | 0 |

## HTTP

Watchers share answers: all who are waiting get the result of one call, and calls are 50 ms apart. We did not use a cache with an age, because `halden doctor` and the tests
need an answer that is no older than their question.

For submitters, a port of their own would be the cleanest, but it is one more thing to set, and readers who can reach it fill it just the same. Instead a replica never stops accepting. It closes the stillest
reader's connection to make room, and makes every request without a valid token wait for a turn. What is left is the cost of accepting itself, which the threat model says.

## Left open

- The first wave is not rationed: 500 liars who have been quiet can each have two forged certificates checked at once, which is 1.3 s of a witness's time. The leader's own messages pass them, and a relay's do not.
- The memory for unfinished messages is bounded, but by 4 MiB and 32 KiB a liar: 20 MiB with 500, which is twice an idle witness.
- One run of `harder/schemers` with 2,000 processes, for 64 s, had 30 late ticks and a worst wait of 8.9 s. The machine was 92% busy, about half of it with other work, and ticks were late before any pestering began, so it
  says little either way. No packet met a full socket, and the leader took 53 MiB.
- Many kernels cap a socket's send buffer at 208 KiB (`net.core.wmem_max`), which is less than the 50 ms that the pacer lets a leader queue at 100 Mbit/s. The rest would be dropped. We have not measured that.
