# F2301: a large zone was fetched from all servers at once

**Found by** a model testing the connectors, who listed it as a part of F2071.

**How it showed.** For a zone of 80 MB a resolver took 400 MiB with five servers, and 102 with one.

**Cause.** The plan allowed for 4 MiB, so one more server was brought in every 4.4 s, whatever had come.

**Fix.** Snapshots go through the contest that payloads have: a latecomer shows its pace for a second, and stands back unless it is twice as fast as the rest. When the first server fails, they return one at a time. The same case now takes 100 MiB.

**Cost.** When a server dies, the next begins from nothing.

**Tests.** `TestASnapshotComesFromOneServerAtATime`, which failed before with 401% of the zone.
