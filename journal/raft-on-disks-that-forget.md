# Raft on disks that forget

Raft's proof assumes that a disk keeps what it was given. Ours may come back empty or a day old, under the same command
line, and an old disk looks just like a good one. Reading etcd's Raft showed what would happen: it panics at a heartbeat
whose commit index is past its log, a leader never lowers what it believes a follower to hold, and a follower agrees to
anything below its own commit index without comparing terms.

## Options

| case | chosen | rejected, and why |
| --- | --- | --- |
| telling a first start from a loss | found a group only when *every* replica says that it has no log | a flag for the first start: it is still on the command line when the disk is lost |
| empty disk | a new random ID: join without a vote, remove the old ID, promote | keep the ID: it could vote twice in a term, and for a log that lacks what it acknowledged |
| restarted, with a leader | no vote until caught up | |
| the leader remembers more than the follower holds | the follower moves to the next term, so the leader starts afresh | rejoin under a new ID: costs no election, but two such followers at once would end the group |
| restarted, without a leader | wait for all, or 1.5 s; back only the best log in sight; the leader asks a threshold of witnesses what it has issued | wait for all: then two of three could not go on |
| a majority of disks lost | `--rebuild`: found a new group on the best surviving log, or on none | do so unasked: acknowledged changes may be lost, and an unmounted disk looks the same |

Doubt is contagious. It passes from a restarted voter to the leader that it elects, and from there to its followers.
Otherwise that leader could die before it had asked the witnesses, and the next would see no reason to.

## What the storms found

`TestStormsBeyondThePromise` wipes, rolls back, kills and cuts off any number of replicas. Its first 1,500 seeds passed,
and showed little: without changes every statement at a number is the same, so none could be an equivocation. With changes,
one seed in 1,500 equivocated. A replica had been rolled back to a disk from before its group was founded, and entering a
group cleared its doubt.

That pointed to a case inside the promise. A disk from the first moments of a replica's life holds an ID and no log, so
it knows no voters, so it had "heard from all" at once and voted for a replica that had missed an acknowledged change.
One rollback and a 1.2 s cut lost the change. Such a replica now assumes that every configured replica votes. Both are tests.

## Limits

- An old disk *and* 1.5 s without the only other replica that holds a change are two faults, and can lose that change, if
  it is in no statement yet. A statement that a witness of the answering threshold has seen is taken over.
- After two such faults, a statement that reached only witnesses outside the first threshold to answer, or that was still
  on its way to them, can be issued differently. That is an equivocation.
- A rebuilt authority recognises repeated changes from the last 1,024 statements only.
