# Go's monitor thread

In a profile of 2,000 witnesses that had fallen behind, 6% of the whole machine went to `runtime.sysmon`. That is the thread
which interrupts goroutines that run for too long. It naps for 20 µs at a time whenever one is running, and
[timer slack](transport.md) of 2 ms had already stretched those naps.

## It grows with the overload

The runtime cannot tell a goroutine that runs from one whose thread waits for a core. So the longer a witness waits, the
more often its monitor thread wakes, and each time takes a core from another witness.

We set the slack of that one thread from outside, differently for four groups of witnesses in the same run of 150, and read
each thread's time from the kernel for 20 s. Medians, in ms of CPU a second, with wake-ups a second in brackets:

| the monitor thread's slack | 2 ms | 20 ms | 50 ms | 200 ms |
| --- | --- | --- | --- | --- |
| `steady`, cores to spare | 0.55 (16) | 0.38 (10) | 0.33 (9) | 0.20 (6) |
| `steady`, starved by other jobs | 2.09 (81) | 1.01 (29) | 0.63 (16) | 0.19 (5) |
| 50 changes a second, starved | 2.42 (79) | 1.32 (35) | 0.67 (18) | 0.22 (6) |

The starved rows are from networks that had all but stopped publishing. 2.4 ms a second, times 2,000, is five cores.

## Slack for one thread only

Go has no setting for this, and changing another thread's slack takes a privilege that a node should not have. But the
monitor thread is the only one that never runs a goroutine. So a node is started with much slack, which every thread
inherits, and the driver takes it off whichever thread it finds itself on, each time before it waits
([`internal/node/slack`](../internal/node/slack)). The machine's own timers went from 2 ms of slack to 0.5 that way.

We chose 20 ms, though more is cheaper. The monitor thread needs two looks to take a processor away, and a witness has
one processor and does some work in the background: preparing a batch, saving a snapshot. A proposal can wait for that for
twice the slack. Replicas get 10 ms, because a thread that has not yet run the driver could sleep that long while it holds a processor.

## What did not help

- **Fewer processors for the leader.** A fifth to a quarter of its time is Go's scheduler, waking a second thread for each
  message. With 36 witnesses, side by side, once: 105 ms a statement with 8 processors, 101 with 4, 96 with 2 and 72 with 1.
  But with one, every sync of Raft's log would stop the readers and the socket. It kept 8, [until we found a way](the-leaders-wake-ups.md).
- **Collecting garbage half as often** (50% of growth instead of 25%): 4.15 against 4.18 ms a statement, and 1 MiB more.
- **A quicker start.** In a witness that replayed a long history, the packages' `init` was 2% of the start, and loading a
  roster of 2,000 was 3%. The ledger was 72%.

That run of 36 also shows why a leader was far from 60 ms on this machine: most of its cost does not depend on the witnesses.
With 150 it took about 280 turns a second, of which 123 began with a report, 58 with a message from a replica and 52 with a
timer, and it used 80 to 90 ms. The lab itself caused ten of them, by asking it whether it still led. It now asks only the others.
