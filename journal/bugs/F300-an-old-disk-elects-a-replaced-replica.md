# F300: a replica of two that was replaced, and runs on, is elected by an old disk

**How it showed.** In the simulator, the leader of two was replaced and left running. A quarter of a minute later the other came back with a disk from before the removal, and elected it. Nobody was cut off.
The log stopped. The restored replica advised `--rebuild` from its own log, and after that a token that had been revoked worked again.

**Cause.** The fix of [F293](F293-removing-the-leader-of-two-stopped-the-log.md) lets a removed replica vote and stand while its own log gives it a vote. It need never learn that it was struck off, so that can last for good.

**Fix.** That exception now needs one of the voters that stay to hold all that the removed one has applied. In every majority of them one does, unless its disk has gone back (`mayBeOutlived`).
The old disk learns of the newcomer from the newcomer (F302), and does not vote while that is under way.

**Cost.** A restarted replica without a leader waits 1.5 s for a silent one that its log gives no vote, as it does for a silent voter. An old disk whose newcomer never ran waits until that is started.

**Tests.** `TestBugAReplacedReplicaOfTwoDoesNotLeadAnOldDisk` failed before and passes now, and so does `TestAnOldDiskTakesNoRemovedReplicaBack`, in which the newcomer is cut off.

**With [one consensus](../one-consensus.md).** The old disk may lead alone. The tests hold that the removed replica neither leads, nor serves, nor is listed again.
