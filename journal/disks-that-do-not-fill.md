# Disks that do not fill

## The problem

An empty statement took 1,003 bytes on disk. That is 31.6 GB a year, where the guide said 20, and nothing could ever be deleted.
Every witness holds the same bytes, so all disks of one size would have filled in the same month.

## A cheaper statement

Most of those bytes were the text of the statement and of its certificate, in base64, and most of that is the same every second.

- **Deflate, with the last one as its dictionary,** needs no code of ours. But its writer takes most of a megabyte, in a process of twelve.
- **A binary form of each** would be smallest. It would also be a second parser of two formats, in which a slip changes signed bytes.
- **Chosen: two steps that know no format.** Words of base64 are decoded, and the result is stored as its difference from a recent
  record of its kind. Both give back any bytes, which is fuzzed, and a checksum of the text goes with the difference.

With shorter headers that makes **453 bytes**, with certificates like those of `steady`. We had guessed at 400. By count, 112 are the two
signatures, 64 the two hashes that change, about 115 the witnesses that differ, 74 the log's inner hashes and 32 the index.
Only the last two could still go, by recomputing them on every read.

A difference costs something: damage to one record now takes up to 64 with it. The test that damages each file found that
such a neighbour was not fetched again until somebody read it. Now damage makes a hole of the whole neighbourhood.

## Pruning

- **Punching holes** in the one history file changes least, but each system has its own call, and some file systems have none.
- **Chosen: segments.** History and its index are cut into files, and the oldest are deleted. Publishing is still one write and one sync.

History is in the order of arrival, not of numbers, since holes are filled late. But a segment can hold nothing later than the head
at its end, and the next segment's preface says what that was. So there is no table of segments to grow.

**What must stay.** A new node walks from the first roster to the head through each handover, with a proof from one to the next.
If every node could prune those, joining would depend on an archive. They are small, so they are written again at the end of history
before their segment goes. The proofs need only the subtrees that end at a handover's number rounded to a power of two.

We considered keeping all inner hashes, so that any node could prove the log to anyone who had been away. That is 2 GB a year
that no limit would bound. The archive gives those proofs instead.

**The order.** Pruning only raises a floor in memory, and asks for the state to be saved. Files are deleted after that is durable:
first a segment's batches, then the segment, which is their only list. `TestPruningSurvivesAPowerCutAtEveryStep` cuts the power
before every write, rename, removal and sync, in a copy of the disk, and requires all from the floor up and every handover.

**Redirects.** The client followed none, so that a server could not aim it at an address of its choice. Now it follows up to three,
only for history, and only to the same path without a query. A lying server can still make it ask any host for `/entry/5`.

## Not done

- A disk that is quite full cannot be pruned, since the state must be saved first.
- The simulator's storms run without limits.
- A node that was away for longer than anybody keeps must have its ledger deleted by hand.
