# F2627: a folder whose key has run elsewhere answers claims before its peers answer it

**Found by** a model that tried to break [the notices](../notices-of-incarnation.md). Without them it is worse, since no peer may ever tell.

**How it showed.** On real processes, with five witnesses and a threshold of three, a key went back to its first folder. That heard a stale replica 4 s before its peers, and promised from its old keeper.
The stale replica led, the honest authority stamped twice, all witnesses held evidence, and the log stood still. No witness signed twice.

**Cause.** A witness waited for its sample before it signed, but not before it kept. Until a peer answered, such a folder was a witness whose loss had gone unnoticed.

**Fix.** A listed witness promises, keeps and admits nothing until its first sample is complete. It holds the last claim, and answers that at once then. It cannot sign without a sample either, so the wait stops no log.
It still tells a replica that is outbid or behind, and still follows one that is ahead. A newcomer that has followed the log up to its own listing does not wait, so a handover takes no longer.

**What else was tried.** The first attempt dropped the claim, which delayed a fail-over and the start of a log, and failed five tests. Holding the claim mends three of those.
The other two had a restarted witness that reaches no peer show its drafts, which is the very input of this bug. They now let it hear its sample, and nothing else.
To show drafts without being counted was weighed, and not built. A draft that may have been stamped is with a threshold, so every claim meets it among those that do count. A time-out for the sample would bring the bug back after a longer cut.

**Cost.** After a restart, a witness is absent for claims, drafts and orders for one exchange with its sample. One that reaches the replicas and too few peers stays so. Leaders of version 6 are served as before. The script `deleted-drafts-go-unnoticed-and-a-number-is-stamped-twice` needs such witnesses to keep a draft, and can no longer be played. `TestAKeeperThatIsDeletedOrPutBackIsNoticed` still guards its bug.
A model that tried to break the fix killed a leader as all the live witnesses restarted, with just a threshold alive. On a busy machine the log then resumed about 0.3 to 0.5 s later than before: with 80 witnesses after 2.6 to 3.4 s, against 2.1 to 2.5.

**Test.** `TestAFirstFolderAnswersNoClaimBeforeItHearsItsNotice` fails without the fix.

**A second way,** which [the model of seats](../seats.md) showed: a new record kept drafts before any peer had its notice, so the first folder could come back without them.
It now waits until a threshold know it. `TestARecordKeepsNothingUntilAThresholdKnowIt` fails without that.

**A third way.** A folder that had never signed and had no log did not wait with a ballot whose count is 1, so that a log would begin sooner. That exception is gone: `TestBugAnUnusedFolderAnswersTheFirstBallotBeforeItHearsItsNotice`.
A new log begins about 0.2 s later, and no more ticks are late: 50 runs of 400 on poor links had one without the exception, and 49 with it.
