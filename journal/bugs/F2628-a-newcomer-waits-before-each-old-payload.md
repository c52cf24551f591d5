# F2628: a newcomer waited for witnesses before each old payload

**Found by** a model testing the operator's tools, as a time-out in reading the log from a newcomer. The fix's author played it again. Release 2b0540e1 has it too.

**How it showed.** Two replicas of three had pruned 150 statements of about 45 KB. A newcomer fetched one of those in 3 s. It answered 503 for them meanwhile, and its handover had not come after 200 s.

**Cause.** It gave the witnesses a second for each payload before it asked a replica, although none of them listens to a newcomer. For the statements themselves it knew better.

**Fix.** A node that is not listed asks the replicas for old payloads at once. With the same folders, in a log that stood still, it then fetched 1.3 a second.

**Cost.** None. The replicas served those payloads before, too.

**Test.** `TestANewcomerDoesNotWaitForWitnessesBeforeEachOldPayload`.
