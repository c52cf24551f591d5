# F198: a rebuilt authority contradicted a stamp that witnesses had seen, and none had signed

**How it showed.** In write storms with a sole replica that lost its disk, about one in three hundred left witnesses with evidence against an honest authority, though all had answered the inquiry. In one the log then stopped.

**Cause.** A witness reports only what it has signed. It may hold a stamp that it cannot sign yet, because it is starting, or lacks the changes or the statement before.

**Tried.** Nothing was built. To report such stamps too would help where the statement can be had. Where it, or the one before, reached no witness, nobody can make it again, and the number can only be stamped anew. This is a sibling of F18.

**Tests.** `TestBugARebuildDoesNotContradictAStampThatNobodyHasSigned` is expected to fail. The write storms excuse a second stamp once a disk has been lost.

**Still open.** If all replicas lose or roll back their disks while a statement is on its way that no witness could sign yet, the authority stamps a second one at that number: no client is misled, but witnesses hold evidence against it, and the log can stop. Run three replicas on separate disks.
