# A share of the history

## The problem

By default every witness kept everything, and all hold the same bytes. So disks of one size fill in the same week: 40 GB after 2.8 years of a quiet log, and then fewer than 1,400 can sign.
`[keep]` prevents that, but only if operators set it, and if all do, only the replicas have the old log. Those may all lose their disks.

## The options

| | on 40 GB | why not |
| --- | --- | --- |
| Warn, and leave it to operators | full after 2.8 years | There were alerts already. Volunteers do not read them |
| A default limit | never full | Everybody deletes the same statements |
| Delete what a replica or an archive says it has | never full | Their word may be false, and their disks may go |
| Erasure codes | less than copies take | No witness could serve or check a statement alone. Not built |
| **Each keeps a share that follows from the roster** | 7.2 GB at most after five years, with 2,000 | chosen |

## Who keeps what

`store/share` cuts the log into stripes, and deals those into 256 classes. Each class is with the twentieth of the roster, and at least three, whose names hash lowest for it.

- **By name, not by place in the roster.** With "place modulo 20", one witness that leaves moves everybody behind it, and each would fetch gigabytes. Here a newcomer displaces at most one holder of a class.
  It can also work out its share before it is listed. The price is uneven shares: the largest of 2,000 is about twice the average.
- **Stripes are complete subtrees,** of 128 to 65,536 statements. A holder then needs only the hashes at the ends of the other stripes, to serve its own or to prove the head from one. Those stay as the handovers do.
  They begin short because a busy zone fills a disk within a few dozen long ones.
- **Names can be chosen.** Liars can try names until they are all the holders of a class. A salt that they cannot foresee would have to change with the roster, and move every share. So each also keeps the classes that follow from its name alone ([F5502](bugs/F5502-thinned-history-can-lose-its-last-copy.md)).

## How it is kept

It is the pruning that `[keep]` has, with two changes. The limit comes from the free room, and the records of the share stay where they are.

- **Copying the share forward,** as the handovers are, would let every segment go whole. But it needs room, and in a small roster most of a segment's. So the rest is punched out, which the pruning of a full disk already did.
- **A thinned file is renamed** `ledger.share.*`. Otherwise each start would read all of them again, and 0.7.1 would delete them after a rollback. No format changed.
- **The share is fetched and scrubbed** like the rest. Without that, the copies would dwindle with every lost disk. Nothing new finds it: the search for a far witness asks 32 at a time, of which one or two have it.
- **After a handover** a witness fetches what it gains. It also spares what the roster before gave it, since the new holder may not have that yet.
- **A handover waited for a quarter of the next roster to have everything,** which after thinning nobody has. A hello now says how far the share is whole, and it is enough that over half of each class's holders say so.
  To a leader of 0.7.1 a thinned witness seems to be still fetching, so that one waits for the operator.

## What went wrong on the way

- **The first reserve was an eighth of the history, and four zones.** Real witnesses on tiny disks stopped all the same: their files of full certificates grow too, and are rewritten in 512 KiB. The reserve is now at least 512 MiB, or as much as the history.
- **A new witness filled its disk by fetching,** because nothing may be pruned before 600 statements have followed it. It now fetches nothing old while it lacks its reserve.
- **A question that reached over the lower end of a share could get no answer.** A statement survives there if later ones are stored as differences from it, but the hashes before it do not. The answer now begins after it.

## Measured

`TestFiveYearsOnDisksOf40GB` counts bytes by the ledger's own two rules. Each half year a handover replaces a tenth of the roster, and a fortnight later a fifth lose their disks. It assumes that shares are fetched between two such events.

| witnesses | thinning begins | least free | largest share | fewest copies | just after a loss |
| --: | --: | --: | --: | --: | --: |
| 2,000 | day 904 | 4.0 GB | 7.2 GB | 100 | 70 |
| 10 | day 904 | 1.5 GB | 24.8 GB | 3 | 1 |

An empty replica fetched 900 statements from 60 simulated witnesses, three copies each, in two minutes. Nobody has measured that for years of the log, or among 2,000.

Seven real witnesses on disks of 50 MB took a log of over 52 MB, and no write was refused. One was then rolled back to 0.7.1, signed, and still had its 31 files of the share. The only replica lost its disk, and had fetched all 8,770 statements again after 12 minutes. A follower read them from the witnesses alone.
`e2e/share_test.go` fills seven disks at once, and then plays a lost replica, a late follower, an archive, a new witness and a handover.

## Left

- A share never shrinks, even if the roster grows. A roster of four gains only a third more time, and one of three none.
- A witness with `[keep]` counts as a holder, and keeps nothing.
- If something else fills the disk while all of the history is in the file that is being written, 64 MiB at most, that is thinned only after a restart.
