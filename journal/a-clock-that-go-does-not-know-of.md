# A clock that Go does not know of

*The raw calls for HTTP have since been [taken out](what-earns-its-place-around-the-runtime.md).*

The leader's aim is 60 ms of CPU a statement. It took 52 to 57 on a quiet host, and 70 to 82 on a busy one, where each waking costs more.
Its profile is flat, so [as before](the-leaders-wake-ups.md) we looked at what wakes it, this time by listing every system call of one second.

## Timers

Three things showed, all about Go's timers.

- Go sleeps for whole milliseconds and rounds down. So a timer often woke the process twice, and the tick itself was up to a millisecond late.
- A timer that has been put off still wakes the process at its old time.
- Each timer also wakes [the monitor thread](the-monitor-thread.md), which then naps once more. In a witness that was about half of that thread's wakings.

A machine has only one deadline at a time, so its driver now keeps that in a `timerfd`, which Go polls like a socket ([`slack.Alarm`](../internal/node/slack/alarm_linux.go)).

We had once tried serving HTTP with raw system calls, and seen no gain. We think that the timers kept the monitor thread awake anyway. Without them it does pay: that
thread went from 2.3 ms a second to under 1.5.

**The price** is that a sleeping monitor thread interrupts nobody. A timer used to wake it within a second or two, whatever happened. Now whatever can keep
a processor for long wakes it on purpose: work in the background, a machine that does not rest, every 256th packet and every 64th read or write.
A reviewer found the second of those missing.

## Smaller things

| | before | now |
| --- | --- | --- |
| a near group's reports | one every 15 ms, each with a pairing | in the first two thirds of a round, pieces wait up to 45 ms for each other. A relay knows a round's length from its own head. In a test of 400 witnesses, 12% fewer reports and no longer a wait |
| a friend's address | a third of the witnesses asked the leader whether it had changed | they ask a standby first |
| a group's deadline | woke the leader, even if the group had long answered | only if it has not |
| a slow round | no lull once the usual time had passed, so the leader woke every 2 ms | the lull goes on while too many pieces are missing for it to end |
| a change on its way to the replicas | ended the lull | does not, so during a round its acknowledgement can be 12 ms later |
| the survey of all witnesses | four times a second | once, unless it changed something |
| chores | had a timer | wait up to 50 ms for another reason to wake |
| heartbeats | all answered | an acknowledged entry counts as an answer |

[Reporting only when the pieces pause](the-slowest-rounds.md#tried-and-given-up) had cost every tick 15 ms. That held back all groups, and this only those that no round waits for.

## What it came to

`steady`, once each, in ms of CPU a statement. The host differed from run to run, so only the larger steps mean anything, and the smaller things were not timed one by one.
The middle column is from a profile of 20 to 25 s.

| | stolen | the leader, profiled | and over the run of 60 to 70 s | a witness |
| --- | --- | --- | --- | --- |
| with direct writes | 4% | 72 | 81 | 3.7 |
| with [one request a sync](the-queue-before-an-idle-disk.md) | 4% | 66 | 71 | 3.7 |
| with the alarm, and most of the smaller things | 5% | 57 | 64 | 3.7 |
| with raw HTTP, and the heartbeats | 5% | 55 | 62 | 3.6 |

The first two also printed each round. Longer runs come out lower, because the first minute is the dearest.

## Tried on a standby, and left

The two standbys do the same work, so each is a control for the other.

- **Huge pages** for the heap: 20% less over the next eight seconds, while its twin took 12% less. Too little for reaching into the runtime's heap.
- **A core of its own:** about 8% less for one, and 2% for the other. A replica needs all its cores in a hurry now and then.
