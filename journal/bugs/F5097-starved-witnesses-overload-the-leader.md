# F5097: when its witnesses are starved, the leader does twelve times its work, and the log stalls

**Found by** a model that played waves of lost and restored disks with 2,000 witnesses, in 0.8.0.

**How it shows.** On 128 machines no tick was late, and the leader took 197 ms of CPU and sent 1.4 MB for a statement. On one full machine it took 2,472 ms and sent 29 MB, and the log ended at statement 42 of 118. That is one run.

**Cause.** The machine sets the collapse off. What the leader then does so much of has not been traced.

**Open, and not shown in CI.** No fix has been tried, and there is no script.
