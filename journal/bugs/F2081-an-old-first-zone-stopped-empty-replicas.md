# F2081: an old first zone kept empty replicas from starting

**Found by** a model testing the operator's tools.

**How it showed.** A log began under version 6, with a zone file that this release refuses. The replicas lost their folders, and then exited at every start.

**Cause.** A replica with an empty ledger read the first zone, and took any fault in it for fatal, though only a new log needs it.

**Fix.** It warns, and looks for a log. It exits with the fault only if it has heard of no statement after 10 s.

**Cost.** A new log's faulty zone ends the program after 10 s, and not at once. While all witnesses are down, such a replica keeps being restarted.

**Tests.** `TestAnEmptyReplicaGoesOnThoughItsFirstZoneIsNoLongerValid`.
