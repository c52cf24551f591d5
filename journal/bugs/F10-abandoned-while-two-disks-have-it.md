# F10: a change was abandoned while two disks held it

**How it showed.** A replica that had led for a moment without a large change gave it up when it next led, though the others had it and were back.

**Cause.** The time for which it had sought the change went on running while it did not lead.

**Fix.** That time runs only while the replica leads, and begins anew whenever another says that it has the change, which the leader asks each second.

**Cost.** None.

**Tests.** `TestBugAnAcknowledgedChangeIsNotAbandonedWhileTwoDisksHaveIt`.

**Attack.** Write storms demand that a waiting change is published while no disk is lost, through pauses, cuts and withheld batches. None was abandoned.
