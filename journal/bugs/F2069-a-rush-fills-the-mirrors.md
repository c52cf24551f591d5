# F2069: a rush of changes filled the mirrors, and the log stayed stopped

**Found by** a model testing the nodes' storage.

**How it showed.** With mirrors of 8 MiB, a few seconds of 5,000 changes a second filled all at the same statement.

**Cause.** The mirror held the changes of every vote and draft. Those go only once the head moves, which takes the write that failed.

**Fix.** Once under 2 MiB would be left in the mirror, a vote or draft of over 4 KiB goes there without its changes. It binds a restored witness all the same, which fetches the changes before it signs or keeps that statement again.

**Cost.** If every disk that had such changes is restored, the mirrors cannot bring them back, and the witnesses wait. That was already so for batches, and for votes that had been settled.

**Test.** `TestARushOfChangesDoesNotFillTheMirror`.
