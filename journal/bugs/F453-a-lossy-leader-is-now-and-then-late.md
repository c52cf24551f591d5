# F453: a leader whose link turns very bad now and then makes one tick late

**How it showed.** `rough/lossy-leader` in the simulator, with 200 witnesses and 36 seeds, at two commits. Each time one seed had one late tick: 3,186 ms and 3,014. The median seed's worst was about 1.8 s. `sick-leader` stayed under 1 s in six seeds.

**Cause.** The 3,186 was 2,642 without the fix of [F380](F380-busy-replicas-pass-the-lead-round.md): a slow leader waits for a fresh report from another replica, over the link that is bad. The 3,014 is the same without that wait, and has not been traced.
With 40 witnesses it is more common, and two real runs of four had it. Lodging is not the cause: of 160 seeds, 10 were late before every statement was lodged and 7 after, by up to 0.4 s, though the median seed's worst rose from 1.85 s to 2.2.
It is always the tick at 13 s, 100 ms before the link turns to 350 ms and 50%. In three late seeds the leader took 2.1 to 2.6 s to resign, the election 0.4 to 0.5, and its successor the rest.
The followers should have replaced that leader sooner. But one of them had had a bad link itself until 3 s before, and they went by the keepalives of the last 8 s. So each took the fault for its own.

**Fix.** A link over which 12 keepalives in a row have come counts as mended (`consensus/lossy.go`). With 40 witnesses, 6 seeds of 100 were late before and 2 of 150 after, by up to 0.2 s.
In those two the followers still did not act, and the leader resigned after 2.2 and 2.6 s. Without the earlier fault, none of 150 seeds was late.

Those two had causes of their own. A follower that had given up on its leader still waited out an election timeout of 400 ms, and kept that leader's lease. It now stands and votes at once.
And one lost keepalive brought back all the old losses of a mended link. Those are now forgotten once a link that lost 9 of 22 has lost at most one of 10.
Of 250 seeds none is late now, and the worst takes 2,345 ms. The median seed's worst is 1.5 s.

**Cost.** On lossy links between near replicas, a lucky run of keepalives makes a needless election a little likelier. With all replicas at 10% and up to 20 ms more, the worst tick of 24 seeds was 1.6 s before and after.

**Tried.** Without the wait, no other seed is over 2.7 s, where three were over 2.9. But busy replicas then have 37 elections in 40 seeds and not 17, and gaps of 6.4 s. Half the wait gave 23 elections, and saved 230 ms at most. Neither was kept.

**Tests.** `a-lossy-leader-is-late` in `checker/findings/` plays 413 seeds with 40 witnesses, of which four were late. The fix had cut them to 100; a second reader found that less strict, and they are all back. Three tests of Raft each failed without their part of the fix. `TestALinkThatHasBeenMendedExcusesNoLeader` and `TestALeaderThatLosesEveryOtherBeatMakesNoTickLate` now hold the same from outside.

**Attack.** Equal loss on long paths made ticks late, before this fix too: that is [F883](F883-equal-loss-on-long-paths-deposed-leaders.md).

**It seemed to return** when a queue began to end with its leader: about one seed in 200 had a tick of 3.3 to 3.5 s. The statements were on time, and the tick's marker was not. The simulator's sender left the replica that had queued its change, and waited 2 s at the next, which was the lossy one.
A real client keeps its request open, and that replica takes the change to the new leader. With a sender that does the same, none of 613 seeds is late, and the worst takes 2,511 ms.
