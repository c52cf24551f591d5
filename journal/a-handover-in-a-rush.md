# A handover in a rush

**The problem.** [On separate machines](the-target-on-separate-machines.md#the-handover), at 1,000 changes a second, 2,000 approvals within 24 s took 90 s, and a quarter of the commands failed.
With slower approvals the leader fell behind for 14 s, and the handover itself made two ticks late. The aim is 4 s from the last approval, and no late tick.

## Reading the proposal

`halden roster approve` asked for `/handover` and `/handover/roster`, of which a replica answered 50 a second each. The second answer had 525 KB.

| option | verdict |
| --- | --- |
| a quicker pace | Each answer took the protocol's thread, and 2,000 of them are 1 GB from the leader's link |
| an answer that is kept for a second | A withdrawn roster could be shown after its withdrawal was confirmed |
| **all who wait share the next look, and the roster comes as its difference** | Chosen. The thread gives 20 looks a second to any number of readers. To replace one witness takes some 400 bytes |

The command no longer asks who else has approved. It also sent its approval to all three replicas after 150 ms, although each must wait for the same write. It now gives the first 6 s.

## What approvals cost the leader

We counted the leader's messages by kind in the simulator, with 2,000 witnesses, 1,000 changes and 200 approvals a second. Its CPU time rose from 240 ms a second to 600, and to 820 during a write of the orders. Of that, 210 are the checks of signatures, which have a thread of their own.
The real leader took twice as long for its ordinary work, so that is the likely cause of the 14 s.

| what it did | now |
| --- | --- |
| A write took eight messages for each witness: the label, and again after 400 ms; two requests and two chunks for the table and the page; an answer for the old orders, and one for the new | The table and the new pages go in the label's packet. That leaves two messages, and one round trip of three |
| Every approval made a new file of all the orders on each replica, about 35 a second, each with its syncs | They are filed when they can be written, or when they are enough |
| Every step looked at each approval that waited. That was a fifth of the replicas' real CPU time, which the simulator does not charge | With 640 waiting, it looks every 10 ms |

## The handover itself

A change that was sent half a second before the handover's tick waited 2.2 s, and one before the next tick 1.2 s.

- **The handover had no room for riders.** Its approvals fill the proposal's one packet. The last cut had left the shortest changes out of their segment, so that they could ride. A handover's proposal may now take a second packet.
- **The next statement was always empty,** so that [its leader need not wait for its claim](one-consensus.md#after-a-handover-r). But on ordinary paths that claim ends 250 ms after the handover, before the next draft is due.
  Only one leader may stamp that statement unlodged: the one that drafted and lodged the handover [under one ballot](bugs/F3801-two-leaders-could-own-a-handover.md). If it does not, nobody has, and it may draft what it likes under its new ballot, as [the model](../model/consensus) always could.
  It still stamps an empty one if the paths are slow, or its claim takes a second. Every other leader still drafts an empty one. We kept that way, since without it the worst paths have a late statement.
- **A resting write could begin just before the handover,** which then waited 1.5 s for it. The approval that makes a threshold is now written at once, beside the roster's offer, and a rest follows.

## Numbers

Simulated, one run each: `steady` with 2,000 witnesses of which 100 are dead, 1,000 changes a second, and 1,400 approvals in 7 s. To be like the real machines, replicas are 1.6 times as slow as usual, and witnesses twice. Times are in ms.

| | the leader's CPU in the busiest second | from the last approval | the handover's tick | the next |
| --- | --: | --: | --: | --: |
| before | 1,179 | 4,350 | 2,349 | 2,245 |
| pages with the label, and fewer files | 949 | 3,370 | 2,336 | 2,262 |
| and riders, and changes in the next statement | 943 | 3,390 | 408 | 367 |
| and no resting approvals are written ahead of an urgent order | 943 | **2,370** | **388** | **340** |

The leader's time includes 330 for the checks. An approval is confirmed within 5.5 s, as before. That was 7.7 s at first, when a file was made just after each write began, and the next write took only that.
`BenchmarkRushOfApprovals` in `lab/sim` plays this at the usual speeds. [The target on separate machines](the-target-on-separate-machines.md#played-again) has the real run.

**A test that flipped.** With the shorter writes, 2 of the 100 seeds of `TestOldDisksHandDownNoBallotThatIsOutbid` failed. A leader that stepped down because another had published did not tell its standbys of that ballot, and one succeeded it. It now does.

**What is left.** After a handover the leader claims, plans its tree anew and tells witnesses each other's addresses, which doubles its work for two seconds. Segments that were cut for the old roster are sent again, so the statement after a handover may carry only riders.
