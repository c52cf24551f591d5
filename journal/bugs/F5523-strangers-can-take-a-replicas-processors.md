# F5523: strangers can take a replica's processors, and witnesses can aim answers at others

**Found by** a model reading [the threat model](../../docs/threat-model.md#what-is-not-promised), whose L7 has it, in 0.8.0.

**How it shows.** A stranger takes a replica's processors with TCP connections, or keeps a node from learning of a new replica. A witness points 128 KB, and then 4 KB a second, of another's answers at a third party.

**Cause.** The threat model gives none, and none of the three has been played for this page.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
