# F301: a power cut just after one of two replicas is removed stops the log until the newcomer runs

**How it showed.** In the simulator, a third replica was added to two and not started, and one of the two was removed. The other lost its power 75 to 125 ms later, and came back at once. No statement followed until the newcomer was started. Nothing was lost.

**Cause.** The removed replica knew that its vote was struck off. The other had that entry, but had forgotten that it was committed, and went on asking for the vote.

**Fix.** The removed one tells it that the entry is committed, as in [F302](F302-an-old-disk-after-one-of-two-was-replaced.md). It offers no state unless it is in touch with those that stay, or any old disk could become the sole voter with its help.

**Cost.** A disk that is restored to that very moment is like one from a moment later: it is the sole voter. See F8.

**Tests.** `TestBugAPowerCutDuringAReplacementDoesNotStopTheLog` failed before and passes now.
