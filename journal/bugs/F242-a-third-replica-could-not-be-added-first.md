# F242: adding a third replica failed unless it ran already

**How it showed.** `halden replica add` from two replicas to three said "in effect, but not yet safe" and exited with 1, although the guide starts the newcomer afterwards.

**Cause.** An entry is secured once all three of three have it, and the newcomer's empty disk was counted at once, as a wiped one's is.

**Fix.** A replica that was seen to be added counts only once it has had a vote (`consensus/secure.go`). Until then no election involves it, and it has taken no copy away.

**Cost.** That is kept in memory. A leader whose log no longer has the addition counts the newcomer, and so errs towards "not yet safe".

**Tests.** `TestAReplicaIsAddedBeforeItRuns` failed for that size before, and passes now. `old-disk-leads-alone.sh` adds first again, and passes with real processes.
