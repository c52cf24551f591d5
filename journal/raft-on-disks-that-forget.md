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

## Committed is not enough

We first called this two faults and accepted it: A and B hold a change, A returns without it, and B is silent for 1.5 s just then.
A and C elect a leader that never had it. But a silent replica is an ordinary thing, and the promise is about *any* one disk. A test
lost the change at its first try, in all eight of its forms (three or five replicas, small or large, sent to the leader or not).

A and C cannot do better. What they see is just what they would after a restart of everything with B gone for good, and then they
must go on. So the remedy has to come before the acknowledgement.

| acknowledge when | |
| --- | --- |
| every replica has the change | safe, but one dead replica stops all changes |
| a majority and a few witnesses have it | the new leader hears from a threshold, which can miss any 600: a few are not enough |
| a majority have it, having told the witnesses that C is behind | A and C must then wait for B even when A's disk is good |
| it is published | safe, and a second slower, always |
| **one more than a majority have it, or else it is published** | as quick as the last of those replicas; a second slower while too many are away |

With one more than a majority, every later majority includes two holders. The leader knows that from Raft's own counts, and tells the
followers in its heartbeats. No statement waits for an acknowledgement, so no tick is later for it. There are two prices. A client that
sends one change after another gets one a tick while a replica of three is down. And with that replica down *and* the witnesses
out, nothing is acknowledged, though changes are still taken.

Slow answers make clients repeat themselves, and each repeat took one of a replica's 4,096 places for requests. At 50 changes a
second, a simulated run stopped serving its ticks' own changes. Repeats now share one place.

## Limits

- Two old disks can lose a change that is in no statement yet.
- One old disk, with the other holders silent, can still forget a *statement*. If it reached only witnesses outside the first threshold
  to answer, or was still on its way to them, it can be issued differently. That is an equivocation, and limit L11 of the threat model.
- A rebuilt authority recognises repeated changes from the last 1,024 statements only.
