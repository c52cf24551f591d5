# F702: a rebuild never ended if a surviving disk listed machines that were gone

**How it showed.** A tester of the operator's tools destroyed two machines of three, listed two new ones in `authorities`, and followed the guide. No leader was ever elected, and no log said why (B23, D31).

**Cause.** A rebuild waited for every replica that the surviving log lists, whatever the configuration said.

**Fix.** With `--rebuild`, one that is out of `authorities` and has been silent for 10 s is given up, and those that are listed in its place become founders (`wantedAsFounders` in `consensus/members.go`). A rebuild that waits says so.

**Cost.** As before, the operator must make sure that no other replica still runs.

**Tests.** `TestARebuildGoesOnFromASurvivorThatListsDeadMachines` failed before and passes now, and so does the tester's case. While half of the listed replicas are dead, it lets an addition be not yet safe.

**Attack.** A tester had a configuration that was only out of date, and witnesses without an escrow. The one sound replica started 15 s late, was given up, and confirmed orders were undone. So none is given up unless the witnesses keep an escrow,
and no replica ran version 5. Until then the way out is an empty replica at the dead one's address, as the log says. `TestARebuildWithoutAnEscrowWaitsForAReplicaThatTheConfigurationLacks` failed before that.
Another had the witnesses upgraded during the outage. So none is given up while the configuration lists a replica that was removed, which shows that it is out of date. The same test has that case.

A configuration that merely never got the sound replica looks like one from which that was taken out. To demand a new address in it failed [F832](F832-replicas-that-can-elect-nobody-do-not-say-so.md)'s tests, which rebuild with fewer replicas.
So the rebuild now asks 21 witnesses, and gives nobody up unless most of them do hold an escrow, or its log has never had an order. Such a log lists only the founders, which every configuration once had. `TestBugARebuildGivesUpAReplicaThatWasNeverConfigured` failed before that.

A tester restored a backup from before half of the witnesses were replaced, and the rebuild never ended: it waited for word of the old roster's. It now asks the roster in office (`TestARebuildFromBeforeAHandoverGivesUpDeadMachinesToo`).

**What is left.** An escrow from before the witnesses were rolled back looks current once they are upgraded again, since version 5 leaves no trace in it.
This much is new with the fix. It stays, since before it the only way to end such a rebuild was to delete the last disk or reuse the dead addresses. `TestBugARebuildGivesUpAReplicaForAnEscrowFromBeforeARollback` is expected to fail.

**The end.** No silence gives a replica up. The operator names the dead with `--gone`, and the log says whom the rebuild waits for. The poll for an escrow went. `TestARevocationComesBackWithAReplicaThatTheConfigurationLacks` has an order that only the late replica holds, and takes the place of the three tests above.

**With [one consensus](../one-consensus.md).** Nothing waits for a replica. A revocation that only a late one has comes back with it, by rule 10.
