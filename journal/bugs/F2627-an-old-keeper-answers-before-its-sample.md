# F2627: a folder whose key has run elsewhere answers claims before its peers answer it

**Found by** a model that tried to break [the notices](../notices-of-incarnation.md). Without them it is worse, since no peer may ever tell.

**How it showed.** On real processes, with five witnesses and a threshold of three, a key went back to its first folder. That heard a stale replica 4 s before its peers, and promised from its old keeper.
The stale replica led, the honest authority stamped twice, all witnesses held evidence, and the log stood still. No witness signed twice.

**Cause.** A witness waits for its sample before it signs, but not before it keeps. Until a peer answers, such a folder is a witness whose loss has gone unnoticed, and counts among the liars.

**What was tried.** To keep nothing, and answer no claim, until the first sample is complete was built. Five tests then failed. In two, a restarted witness that reaches no peer must still show a leader its drafts, since it may be the only one that has them.
In two more the first claim went unanswered, and one fail-over was late. It was not kept.

**Still open.** Such a folder speaks for its keeper until a peer shows it the notice. `TestBugAFirstFolderAnswersAClaimBeforeItHearsItsNotice` shows it.
