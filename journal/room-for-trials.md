# How a trial gives its room back

A batch on a large zone is too large for memory, so it writes pages before anybody knows whether it will be published. [F2067](bugs/F2067-refused-trials-kept-their-room.md) showed that nothing took them back.
Only the last row was built; the others were judged on paper.

| way | why not, or why |
| --- | --- |
| Count spilled pages, and begin a lap sooner | A lap needs room for a zone, so a full disk stays full. And each refusal would cost a copy of the zone |
| Whoever drops a trial releases it | Snapshots are immutable values that the gate, the chain, the ledger and readers share. One release too early is a lost page |
| Spill to nameless files, and let a save copy what it needs | Simplest, but every good batch is written twice, and takes twice its room meanwhile |
| Clean the oldest file at each save, in place of laps | It needs little room, but leaves scattered pages scattered. Each move rewrites their parents, so it may never end |
| **Files for each piece of work, which the store holds weakly until a checkpoint lists them** | Nothing is copied, nothing can be freed too early, and freeing needs no room. The checkpoint's format stays |

Its price is that only a collection of the heap frees a file, as was already so for deleted files that are still open. So the store asks for one when work begins to spill, and a node every 5 s, while a file's worth may be free.
Whoever holds a snapshot holds its room: a cache of trials must be short in time or in number.

The first version did the same in the simulator, whose tiny pages spill all the time. `TestSeedsWithSnapshotsInPages` then spent over 30 minutes collecting the heap, and a seed's deletions depended on the collector.
Simulated nodes now keep such files until they restart, so only the tests of `pages` and `authority` cover the freeing.
