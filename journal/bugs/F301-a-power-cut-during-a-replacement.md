# F301: a power cut just after one of two replicas is removed stops the log until the newcomer runs

**How it showed.** In the simulator, a third replica was added to two and not started, and one of the two was removed. The other lost its power 75 to 125 ms later, and came back at once. No statement followed until the newcomer was started. Nothing was lost.

**Cause.** It is what the fix of [F293](F293-removing-the-leader-of-two-stopped-the-log.md) left. The removed replica has given up its vote, so `mayBeOutlived` counts the newcomer again, while the other still needs that vote.

**Tried.** Letting it vote whenever it hears the voters that stay ends this halt. But then an old disk undoes orders in the case of [F300](F300-an-old-disk-elects-a-replaced-replica.md), with no rebuild, if the two are cut off from the newcomer. That is worse.

**Tests.** `TestBugAPowerCutDuringAReplacementDoesNotStopTheLog` is marked. It passes without `mayBeOutlived`.

**Still open.** If one of two replicas is removed before its replacement runs, and the other loses its power just then, the log waits for the replacement. Start that before you remove the old one.
