# F8: a disk from when a replica was alone made it a second leader

**How it showed.** An authority grew from one replica to three, and the first came back with an old disk. It elected itself, and both leaders stamped statements.

**Cause.** A restarted replica waited for a majority of the voters in its own log, which is just what an old disk has wrong.

**Fix.** It also counts all who may have joined since: learners, those that are wanted, and those that its configuration lists. It does not vote while the silent ones could be a majority of them all, and does not stand for 10 s while one of them shows a better log. In case its configuration is old too, a sole voter listens for 1 s first, and drops its log whenever it hears that its group has another leader (`consensus/stale.go`).

**Cost.** A sole replica starts 1 s later. If its configuration still lists two that were removed, it waits until they are taken out, and says so. With an old disk, an old configuration and no word from the others, it still leads alone until it hears them: nothing that it has could tell it.

**Tests.** `TestBugADiskFromWhenAReplicaWasAloneDoesNotLeadAlone` failed before and passes now, and so does `old-disk-leads-alone.sh` with real processes. `TestADiskFromBeforeTheGroupGrewWaitsForTheGroup` adds a cut, restarts of the rest, and an old configuration.
