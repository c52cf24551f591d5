# F1122: the hashes of pruned statements could leave with a replica

**How it showed.** By reading, in the search for what was left of [F125](F125-away-longer-than-anybody-keeps.md), and then in a test.

**Causes.** A replica without limits took no hashes from the others, though it had a hole that nobody could fill. And `replica remove` did not wait while a successor was taking them, which lasts 17 hours for each year of the log: the guide only said to allow for it.

**Fix.** A replica takes the hashes of all its oldest statements that it lacks, whether it has pruned them or never had them. Keepalives carry two bounds on how many it lacks, and a removal waits until a replica that stays is sure to lack no more than the one that leaves.

**Cost.** A new replica without limits takes up to 2 GB of hashes for each year, most of which it later gets again with the history. A replica with limits vouches for its hashes only once it has looked them over, after each start and each week.

**Tests.** `TestTheHashesOutlastTheReplicaThatPrunedThem` fails without either half of the fix.
