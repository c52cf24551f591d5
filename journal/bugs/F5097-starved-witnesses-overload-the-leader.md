# F5097: when its witnesses are starved, the leader does twelve times its work, and the log stalls

**Found by** a model that played waves of lost and restored disks with 2,000 witnesses, in 0.8.0.

**How it showed.** On 128 machines no tick was late, and the leader took 197 ms of CPU and sent 1.4 MB for a statement. On one full machine it took 2,472 ms and sent 29 MB, and the log ended at statement 42 of 118. That is one run.

**Cause.** The leader took slowness for loss. It sent each witness a draft every 240 ms, a proposal up to six times a stamp, and a request to hold every 240 ms, and each was answered.
It also replaced its relays again and again, and the replicas passed the lead around, since their polls were answered late.

**Fix.** The leader times the answers. While over half of the witnesses take longer than an able one can, it asks each once, leaves the relays out, and keeps the lead. [The decision](../repeats-wait-for-starved-witnesses.md) has the counts.

**Cost.** While the witnesses are starved, a lost packet is made up for after up to 2.7 s, so a full certificate lacks about 2% more of them.

**Tests.** `TestALeaderAddsLittleToAStarvation` in `lab/sim`: the replicas sent 17 times the bytes of a sound statement, and now send 2.1 times. `TestStarvedWitnessesAreAskedOnce` in `tree`. Both fail without the fix.
`lag_test.go` in `pacer` holds that neither liars, nor slow paths, nor an outage put a repeat off.

**Open, and not shown in CI.** With 2,000 real processes and waves of lost disks, [the fix gained little](../repeats-wait-for-starved-witnesses.md#with-2000-real-processes): the leader took 10 s to be sure that they were starved, and in one run never was. While most witnesses answer within 1.2 s, but slowly, the leader cannot tell them from those on the worst able paths. It asks each directly, about twice, and sends up to five times what it does on a sound day.
So it also does for the first seconds of any starvation. A slow log also lengthens the sit-outs of wiped witnesses, which can [add up to a halt](F78-sit-outs-stop-the-log.md).
