# What real machines showed

The runs are in [an entry of their own](the-first-tree-on-real-machines.md). We went to look for lost writes: a sync that is missing
is invisible on one machine, where a kill keeps the page cache. In 563 power cuts we found none; the simulator's forgetful
disk had been there first. What we did find was in places that neither the simulator nor the lab models well.

## A power cut says nothing, and neither does a long poll

After each cut of all machines the probe waited 9.2 s, five times out of five, to within 35 ms. We first suspected the
witnesses' start-up sample. But their logs showed that done in 0.9 s, the replicas had a leader 2 s after the cut, and
the statement numbers showed about one tick lost for each cut. The log was fine, and nobody was reading it.

A follower keeps a request waiting at a server. A killed process resets its connections; a machine that loses power does
not, and once it is back it resets only a connection that sends it something. A waiting follower sends nothing. So it sat
until its timeout, 10 s after it had asked. With one server lost that never shows, since the others are asked after
750 ms. Here all had been asked, and all had forgotten. No tick was late only because such a restart is excused for 10 s.
A cut of the three replicas alone is excused for 3 s, and would have broken the promise.

| option | |
| --- | --- |
| a shorter timeout | cannot go below the 4 s for which a server may wait, and cuts off slow downloads |
| TCP keep-alives every second | the right mechanism, but the HTTP client is the caller's, and it does not see past a proxy |
| **ask again, while the first request still waits** | one more request a second from each follower, and only while a statement is overdue at every server |

With the last (`plan.remind` in `client/race.go`), the same cuts took 2.8 to 3.8 s. `TestFollowerOutlivesPowerCut` gets
the statement 7.5 s late without it.

## The one-machine lab is slower than many machines

| 2,000 witnesses, 5% offline | lab, `steady`, 32 cores | 96 machines |
| --- | --- | --- |
| floor | 177 ms | 165 ms |
| wait, p50 / p99 | 328 / 411 ms | 230 / 237 ms |
| CPU of a witness, a statement (whole run) | 7.9 ms | 4.5 ms |

On one machine, 2,000 witnesses that each need milliseconds queue for 32 cores, and the gap to the floor is 151 ms. On
many it is 65 ms, of which the leader's own record gives about 3 to Raft, 35 to the round beyond its floor (jitter
included), and 22 to having the certificate held by witnesses. This is not a like-for-like comparison: the commits differ,
four regions are not 200 cities, and our replicas stood together, which saves most of the 45 ms that Raft costs in the lab.

Those figures are of run 2. The full run, with the replicas and the client 8 ms apart, waited 257 ms at the median and 270 at the
99th percentile. The difference that lasts is the tail. With a quarter killed at once the worst wait was 323 ms, 1.7 floors, and when they all
started again no tick took over 330 ms. The lab's `quarter` on the same commit has a worst of 741 ms, 2.8 floors: there, 500
starting processes take the cores that the other 1,500 need, and the emulator's too. Here they took only their own machines'.

Twenty-one witnesses on one core were no slower than on two (257 ms against 259, on different commits), and the median machine
was 14% busy at the end. So we expect little from spreading them over 1,000 machines, but we could not get that many, and it is a guess.

## Relays next to the leader, when nobody is next to the leader

[Groups by round trip](groups-by-round-trip-not-by-region.md) reckons that losing the leader's neighbourhood costs 18 ms.
With four regions it cost 200: with Europe cut off the nearest witnesses are in America, 85 ms away and 220 ms from Asia.
The wait was 430 ms against a floor of 195, and 85 ms of it is holding the certificate in America. For the first five
ticks after the cut it was only 330 to 390 ms, and we take it that the leader was then still asking directly. So the
tree healed into something slower than no tree. The leader knows only its own round trips, and cannot see a detour
beforehand; it could notice that direct answers come sooner. We left it: it is a sixth of the promise.
Run 6 showed the same over 50 ticks: about 370 ms, and from the sixth tick on 474.

## A slow disk made two ticks late

At 20 operations a second a sync takes half a second. In the first run a leader with that disk handed over within about 4 s, with
waits of up to 1.9 s, and we wrote that down as slow but safe. It was luck. In run 5 the same fault made ticks wait 3.9 and
3.1 s. The replica synced Raft's log on its one thread, so it was deaf for half a second at a time, and the rule for handing
over went by round trips, which take several turns to show it. The log even blamed the network.

We meant to hand over sooner. But the cause was the waiting, which a trace of `bursts` showed at the same time, and
[syncing in the background](what-a-commit-costs-a-statement.md#a-sync-must-not-stop-the-replica) removed it. In run 7 the leader kept
its place through the same fault, and the worst wait was 269 ms (`TestASluggishDiskDelaysNoStatement`).

## A full disk that nobody noticed

Twice we filled the leader's disk, and it logged nothing. We blamed our way of filling it. Witnesses complained within seconds,
though, and that should have told us.

In the lab and the simulator, a full disk refuses every write. A real one refuses only to let files grow. Raft's log has its
space from the start, so it went on working. The ledger keeps up to 8 MB in memory when a write fails, and reports that at the next
sync, which a replica makes only when it compacts the log. Nothing was lost, since the log is not compacted before that sync
succeeds. But the replica called itself fit, and the operator's first warning would have been its dropping out.

Now a replica asks its ledger ten times a second, logs the error and hands over while that costs nothing: the worst wait in run 7 was
252 ms (`TestALeaderWithAFullDiskSaysSoAndHandsOver`). To see every write fail on a real disk, we made the files immutable
with `chattr +i`. Then another replica led within 100 ms.

## The second checker earned its keep

To keep a host's records small, hashes are cut to nine bytes, and the merge restores them from the log. It took roots only
from certificates, and a client that catches up sees few of those. Our own checker passed that history. The independent
one reported 55,988 violations, rightly: as written, the history said that witnesses had signed other roots. The merge now
takes each root from the next statement (`TestRootsNeedNoCertificate`).

## Smaller things

- A host with 21 witnesses was on its way to 50 KiB of records in ten minutes, most of it the last digits of CPU and memory samples.
  With those rounded, the largest was 43 KiB for 11 minutes.
- A script that kills "whoever leads" on each replica, a second apart, kills two. A new leader takes less than that.
- The times of power cuts came from a heartbeat file on each machine, not from when we asked for them.
