# F5532: replicas that are starved of processor time publish nothing for long

**Found by** runs on overloaded machines, and by [the independent check](../the-check-of-fewer-mechanisms.md).

**How it shows.** At 1,000 changes a second, with stalls of 300 to 400 ms, one run published nothing for 14 s. With 35 nodes under load on one core the log stands still, and [changes](../changes-that-waited-for-a-leader.md#played-again) wait for minutes. `flood-and-drain` had 14 to 136 late ticks of 150 on a loaded machine. Halts of 16 and 46 s there were not traced.

**Cause.** The replicas take each other's stalls for silence, and pass the lead back and forth. [The shorter wait for a silent leader](../a-successor-finishes-the-work.md) may begin that sooner. With 86 nodes on two cores both builds collapsed: three runs had 6, 11 and 15 terms or renewals with it, and 10, 15 and 21 without.

**In the simulator,** with 60 witnesses, 1,000 changes a second and replicas that are 30 times as slow, ticks took up to 27 s and the lead changed eight times. At 12 times, no tick took over 631 ms.
Leaders resigned for a slow disk, a slow network and lost packets, which were all their own full threads. But one that was left alone for 4 s published one statement. So more patience would not end it.
A 429 while the head is late was tried there, and was no clear gain: 21 late ticks became 25, and the worst fell from 22 s to 14. But the simulator charges a refusal to the protocol's thread, which a real replica does not.

**Open, and not shown in CI.** No fix has been tried in the election, and each real case turns on the machine's load.
