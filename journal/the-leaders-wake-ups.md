# The leader's wake-ups

*Partly overtaken: the lulls and the timed hellos went with [the first tree](one-ladder.md). Keeping to one processor [has stayed](what-earns-its-place-around-the-runtime.md).*

In `steady` the leader took 100 to 120 ms of CPU a statement, against a target of 60, and nearly as much with 250 witnesses as
with 2,000. A third of its profile was Go's scheduler. It slept and woke hundreds of times a second, each time for a few
microseconds of work, with cold caches and on a virtual machine, where waking is dear.

## The steps

2,000 witnesses for 25 s, once each, on a machine that was doing other things. How much those cost shows in the witnesses' own
figure, which none of this changes. The rows marked † were profiled for part of the run, or counted their wake-ups.

| ms of CPU a statement | the leader | the mean witness | the median wait, ms |
| --- | --- | --- | --- |
| before (40 s) † | 122 | 3.6 | 257 |
| `GOMAXPROCS=1`, to see what that could give † | 90 | 3.5 | 263 |
| one processor while that is ample † | 120 | 4.5 | 285 |
| hellos in company, less sorting and allocation † | 93 | 4.0 | 262 |
| lulls, and lookups shared among the replicas † | 63 | 3.4 | 259 |
| the same, not counting | 58 | 3.2 | 257 |

The first half minute is the dearest, since witnesses are still measuring their round trips. In a run of 90 s, the calm
stretches of five seconds after the first 40 took 52 to 65 ms, and the stretches in which the leader asked everyone 113 to 143.
That run had stalls from outside, and came to 94 in all. So the target holds on a quiet machine, by little, and [not on a disturbed one](the-third-results.md#what-is-missed-and-why).

## One processor, while that is ample

With a processor to spare, Go wakes a second thread whenever a goroutine becomes ready. We had known that one processor was
cheaper, and [had rejected it](the-monitor-thread.md), for two reasons. [`internal/node/procs`](../internal/node/procs) answers both.

**Heavy work would hold up the protocol.** But the number of processors can be changed while a process runs. A replica starts with
all of them, and drops to one after two quiet seconds. It takes them back *before* work that it can foresee: a batch, a saved
snapshot, a large request, five pairings or a star in one turn. For the rest, such as a flood of readers, it looks at its own use of time every
50 ms. The change is made by another goroutine, because it waits for any garbage collection to end.

| side by side or in turn, once each | always 8 | rationed |
| --- | --- | --- |
| `failover`, 150 witnesses: the three worst ticks, ms | 830, 791, 764 | 833, 783, 763 |
| the same: the busiest replica, ms a statement | 61 | 43 |
| 100 witnesses, four sudden floods of 500 connections at the leader: the worst tick, ms | 465 | 399 |
| the same: lookups a second | 19,400 to 23,900 | 19,500 to 21,400 |

An earlier pair of floods had worst ticks of 665 and 1,175 ms. But 2,000 other processes were being started and stopped on the same
cores, and the second run also had a tick of 910 ms before any flood.

**A sync would keep the only processor** until the monitor thread had looked twice. So a sync hands it over first, through an entry
to the runtime that is not exported but that Go has undertaken to keep. We did not try the kernel's asynchronous sync. It would
need no second thread, but much of its gain would be time moved to the kernel's own threads, where the lab does not count it.
(We [since have](the-queue-before-an-idle-disk.md), for another reason, and it moves under 1 ms.) Other calls that a bad disk can stall, such as a write, still keep the processor for up to 20 ms.

## Who wakes it

We counted. In a second the leader got about 500 reports, 60 messages of Raft, and from the witnesses' housekeeping 100 hellos, up to
170 probes and 50 requests for an address. We had not thought of the last. Each witness looks up a new friend every 40 s,
and all of them asked the leader, because a witness asks the replica that last welcomed it and only a leader does that unasked.
Now only an answer counts, and the leader gets 15.

**Hellos in company.** Hellos cannot be rarer, since they hold paths through routers open. But they need not come one by one. Each
witness aims its routine hellos and probes to arrive at 0.8 s past a second, so a hundred take about ten wake-ups. A wrong
clock only spoils the aim. The transport's own keep-alives to replicas were redundant, and are gone.

**Lulls.** Packets [gather for 2 ms](what-a-packet-costs.md) when they come thickly. For most of a round nothing is lost if they gather for 12: until
nine tenths of the quickest recent round have passed, and again once the statement is published. A lull ends before each of the
machine's deadlines, so no relay is judged on stale news. There is none while a change or a certificate is being committed, nor
in a round that is large or in trouble. A round that is suddenly a tenth quicker than the last five can lose up to 10 ms, and scouts seem
a few milliseconds slower than they are. With the shared lookups, the reader's waits fell from about 330 a second to 170.

## What did not help, and what is left

- **Raw system calls for HTTP**, which [helped the UDP socket](transport.md) by leaving the monitor thread asleep. With 100 witnesses, side by side,
  twice: 32 against 32 ms, and 46 against 47. Not kept, [until the timers had gone](a-clock-that-go-does-not-know-of.md).
- **Collecting garbage less often.** We did not try: the collector was about 1 ms a second.
- **Fewer reports.** A relay sends five or six a round. Which of them ends the round is not known until it has, so holding any back costs time.
- HTTP is about 13 ms a second, spread thinly over the kernel, `net/http` and proofs. A standby, which has little else to do, takes 34.
