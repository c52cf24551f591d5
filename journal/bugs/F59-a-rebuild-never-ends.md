# F59: a rebuild never ended if nodes had limits on their disks

**How it showed.** The new leader waited for ever for statements that it, or every witness, had pruned.

**Cause.** It insisted on the last 1,024 statements, and a node with limits keeps 600.

**Fix.** It reads back as far as it can get, up to an hour, and stops at its own floor or after 5 s without progress. If that was under 600 statements, the ticks go on and only changes wait.

**Cost.** Up to 5 s more in a rebuild.

**Tests.** `TestBugARebuildNeverEndsOnAReplicaThatKeepsLess`, `TestBugARebuildFromWitnessesThatKeepLessEnds`.

**Attack.** Write storms with rebuilds found two others that stalled: F189 and F195. Their nodes have no limits on their disks.
