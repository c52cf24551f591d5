# A switch among two thousand processes

Delay and loss must hit single packets, outside the nodes, without root. So every packet passes a UDP switch,
which shares 32 cores with the nodes that it is meant to time. All figures are from one 32-core virtual machine,
on which other work was running; at times the hypervisor took 25 to 40% of it.

## Addresses

A socket for each node would mean 2,000 sockets to poll, and no batching across nodes. Instead the switch has a few sockets
that share one port on all of 127/8. The address that a packet was sent to names its receiver, and the switch sets the
source address when it passes it on. Nodes need only an advertised address apart from the one that they listen at, which
anyone behind a NAT needs too.

## Punctuality

The switch is not woken by packets. While any are on their way it looks every 250 µs, and takes each one's time of
sending from the kernel, so looking late adds nothing to a delay. With a floor of 100 ms and 40 ms of jitter each way, the
three quantiles that the test checks came out at 120.5, 141.4 and 160.9 ms, against 120, 140 and 160 in theory. Eight
threads that sent as fast as they could got 440,000 to 530,000 packets a second through, with a p99 lateness of 11 to
113 ms: that is its limit. Four fifths of the time went into system calls, spread evenly. It has since learned to take
in [runs of packets](what-a-packet-costs.md).

## Who waits for a core

We guessed that niceness 10 for the witnesses would be enough. At 2,000 it was not. While they all shook hands, ten
shards got 2.8 cores between them, the switch grew to 900 MB, and the replicas, each a quarter busy, did not hear each
other: no leader was elected in 90 s. Sixty runnable threads of weight 110 outweigh one of 1,024. Late packets made QUIC
send them again, which made the switch later.

Witnesses now run under `SCHED_IDLE` (weight 3). With that the switch stayed at 110 to 200 MB, and on a machine with 2,700
runnable threads its p99 lateness was 4 to 27 ms in most periods of five seconds. The transport's handshakes were made
fewer at the same time, so this change alone does not get the credit for the start. The price is that any other job on
the machine, however nice, takes cores from the witnesses.

## A second late, on an idle machine

The switch began as a few threads of the lab's process, later at real-time priority. Yet in some runs its worst packet was
nearly a second late, even with 36 witnesses. A profile showed those threads spinning as they came back from a system call.
Go's monitor thread locks a goroutine's state for a moment to look at it, and the goroutine spins until that is over. If it
wakes on the same core at real-time priority, the monitor thread does not get that core back.

Our first cure was to give up real-time priority for niceness -20. It looked better in small runs (worst packets of 22 to
165 ms against 136 to 518), and was far worse among 2,000 witnesses on a crowded machine: 689 ms late at p99. The second was to make
only raw system calls, which the runtime does not watch. That was not enough either. Every 10 ms the runtime interrupts a
goroutine that is locked to its thread, and it takes an ordinary thread to start it again. No thread of a Go program can be more
punctual than the rest.

So the switch is now a process of its own, every thread of which has real-time priority. It is also out of reach of the lab's
garbage collector. Three small networks with each switch, side by side on eight overloaded cores:

| ms late | p99 | worst |
| --- | --- | --- |
| real-time threads in the lab's process | 758, 0.7, 626 | 1,009, 136, 1,009 |
| a real-time process | 0.4, 0.4, 0.5 | 4.0, 1.9, 2.5 |

Among 2,000 witnesses in `bursts`, on a machine that was 83% busy and had 6% stolen, it was 18 ms late at p99 and 93 at worst.
The run before, with the switch in the lab's process, had 1,343 and 1,966 ms, but also twice the packets.

## Late whenever the leader asked everyone

For a long time the slowest 1% of packets were 70 to 220 ms late in every run with stars, and under 1 ms in the others. We first blamed
the lock on the leader's link, and made it free of locks. That changed nothing (150 ms before, 220 after), and was taken out again.

Then we had the switch print a sample of its late packets, with the shard. They were all the leader's, and all in one shard. The sockets are
bound to every address, and the kernel then picks among them by the sender alone. So one thread had to deliver a star, and wake 2,000
processes. A filter of six instructions now picks by sender and receiver, and the same 40 s of `quarter` were 1.0 ms late at p99.

## A bug of our own

A link was one number: the time at which it would be free. A shard that had stalled for 100 ms brought packets from before
the ones that other shards had queued, saw the link free only 100 ms after their time, and dropped them as over the cap.
One run of 20 s, with a p99 lateness of 102 ms, counted 11,588 such drops. A link now keeps the length of its queue instead.

## The first zone

Statement 1 carries the whole zone, 1.3 MB, to 2,000 witnesses through one switch and onto one disk. It came out after
about 65 s, with several changes of leader on the way; with a zone of four records it took under 10 s. That is before
time 0, so the lab now puts the batch in each data folder, as a hard link, and says so. Scenarios with bursts, wiped
witnesses and `--spread-zone` still move batches for real.
