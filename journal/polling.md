# Polling, and writing only when the zone changes

**The problem.** An idle whole copy made a request every second, and synced its mark to disk as often. Both are too much for a router.

## Bytes

Measured at the socket, with `halden dev` and 3 witnesses, HTTP's headers included. A roster of 2,000 adds up to 333 bytes to each certificate, and a year's log about 350 to each frontier (both reasoned).

| way | bytes each time | a day, with 2,000 witnesses |
| --- | --- | --- |
| every statement | 994 | 115 to 145 MB |
| `/head` and `/consistency` every 30 s (reasoned from their sizes) | about 1,500 | 7 MB |
| `/since/` every 30 s | 1,014 | 3.9 MB |

The root's changes add 0.8 MB, so the day is 4.7 MB. The packets' own headers add 0.8 MB to that, and TLS some more.

A head has a frontier and a consistency proof has most of it again, and both grow with the log. But a reader that polls has its own last frontier. So `/since/` sends only the roots
of the subtrees between, about 5, and the frontier that the reader makes of them is the proof. All readers with the same last statement share one URL.

**No difference of snapshots.** That was the plan. But servers keep only the last few snapshots, and a difference could be checked only at its end. When the root has changed, the reader
replays the 30 statements instead. That is one request of about 8 kB more than their changes, and it finds a hidden change too.

**No compression.** A poll is hashes and signatures, and the root's changes are nearly all signatures. It was not tried.

## Writes

The mark now reaches the disk before another zone is offered, every hour, and at a stop. In 180 idle seconds no file was written, where each second had a write.

After a power cut the mark can be up to an hour old, but never older than the zone that was last offered. So no server can bring back an earlier zone. What is lost is the proof of a
fork within that hour, between two logs of which ours changed nothing in it.

A light resolver still writes each mark. It skips statements, so it cannot know that the zone was the same all the way between two heads with one root.
