# F2901: the notices of many restored witnesses starve a crowded machine

**Found by** a model that played `amnesia` with 2,000 processes. It came with [the notices](../notices-of-incarnation.md), and grew with the fix of [F2622](F2622-earlier-releases-leave-no-notice.md). Release 2b0540e1 does not have it.

**How it shows.** 300 witnesses are wiped, and later 300 are restored within a boot. These runs of 70 s were played in turn, on a quiet AMD EPYC of 32 cores. Times are in ms.

| build | late ticks of 63 | p50 | worst | a witness's CPU a statement |
| --- | --- | --- | --- | --- |
| 2b0540e1 | 0, 0, 0 | 373, 361, 367 | 1,422, 908, 1,733 | 6.0, 5.5, 5.7 |
| 0eaf791e | 30, 29, 27 | 2,664, 1,574, 2,242 | 22,925, 27,593, 21,420 | 11.1, 11.8, 10.9 |

Ticks were late from about 35 to 47 s, as the sit-outs neared their end. From 55 s, after the restores, the log stood still for over 20 s. It went on by itself. In a run with the recorder nothing was lost or wrong.

**Cause.** Each of those witnesses tells 1,400 peers, and each new peer costs both ends a key. That is 420,000 exchanges for either fault, on cores that all share.
The simulator shows the second spell with 800 witnesses, of which 160 are restored. On four cores 8 ticks of 16 are late. None is late with a core for each, or with restarts in place of restores, or at fa524527. The first spell was not isolated.

**Fix.** [Seats](../seats.md): a statement carries the notices, and its signers keep them. In a roster of over 65, a witness tells its peers one by one only if the log stands still for 3 s, or its leader enters no request.
So the exchanges are still made when so many are restored at once that the log waits for them, and under a leader of cb358474.

**Test.** `many-restores-on-few-cores` in `checker/findings` passes, and `TestAnHeirAmongManyTellsItsPeersByTheLog` fails without the fix. With [2,000 real processes](../seats.md#with-2000-real-processes) and 400 lost or restored disks a minute, no tick of 90 was late in three runs. Under cb358474, 46, 41 and 27 were.
`amnesia`, which hits 300 at once, has not been played again with 2,000 processes.
