# A queue ends with its leader

**The problem.** A replica answered 202 once most replicas had saved a change, and each new leader inherited those changes in order.
That was a second replicated log, without a consensus. A new leader had to guess whether a change was lost or overtaken. One wrong guess
dropped a change (F2711, F2712, F2920), and the other let it undo a later one (F2007, F2550, F2710, F2800, F2806). All other changes
waited while it judged an inherited batch (F1701). The storms' check needed six excuses for a dropped change.

**The rule.** A change waits in an open request, in the present leader's queue, or in a draft. The queue is in memory, and ends with
its leader. A draft can be adopted only at its own number, so no change can follow a later one that is confirmed.

**What stays.** The leader still feeds its queue to the standbys, because that is how they have a statement's changes before its plan.
They no longer write it to disk: ten changes during one sync cost a standby two syncs, and now cost none (`TestAQueuedChangeCostsNoSync`).

**What it costs.** A sender repeats a change whose leader has gone. A request that is still open does that by itself. A batch is sent again whole.

## The changes that wait at an upgrade

Release 7 may have acknowledged them, so they must still be published. There were three ways.

| way | why not, or why |
| --- | --- |
| Each replica makes requests of what its journal has | A replica that returns late would undo later changes, and a new request could race them |
| The new leader replays its own copy | Its copy may lack the end, which is on the other two disks |
| The claim fetches the longest copy, and the leader replays that first | Chosen. It is dropped whole if the log has outrun the plan, so there is nothing to guess |

A plan cannot say which release wrote it, since it is nested in another message and cannot grow. No such mark is needed:
only release 7 writes a queue to its journal or offers a live one, so between replicas of this release a claim finds none.
An upgraded replica reports that it has saved nothing of the queue, so release 7 acknowledges only what is on its own disks.

## The tests

Those that demanded a queued change after a fail-over now have a sender that repeats it, once its queue has ended and never after a receipt.
Those that forbid a change to undo a later one are unchanged in what they forbid. The storms demand that the last leader publishes all that it queued.

**The migration was wrong at first** (F3304). It read only what the journal had at the start, and forgot that once the replay was queued. A second reader left three changes waiting on real programs, and upgraded in six orders. Four orders published none.
A successor of version 7 had moved the changes to a feed that upgraded standbys kept only in memory. Now a standby saves the feed of such a leader, and all keep the leftovers until they are published. All six orders publish all three.
