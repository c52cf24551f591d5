# F273: replicas denied a statement that only its holders served, if those went unheard or the leader had died

**How it showed.** Two tests against the fix of [F270](F270-holders-serve-what-the-replicas-deny.md). In one, the replicas hear no witness from the moment when the holders get a certificate.
In the other, the leader dies then, and the two others cannot commit. For as long as that lasted, witnesses served statement 5, and replicas gave 4 as the head (B9, B22, D81).
With processes at 9a85e3c, `full-disks` had one such head, and `flood-and-drain` and `five-replicas-storm` had five between them.

**Cause.** Holders serve a certificate as soon as they have it. A replica took itself for current unless it had heard of a reason to doubt that, and neither unheard holders nor a dead leader give one.

**Fix.** The burden of proof is reversed (`Current` in `authority/serving.go`). A replica gives its head, or a 404, only for 2 s after a moment of which it knows that no later certificate had left the authority.
Only a leader that does not doubt its log knows that, and says so in its keepalives; it counts every statement that it did not issue itself as given out. Its word counts while a majority have seen no later term.
This replaces the fix of F270, and the second half of that of [F187](F187-a-replica-counts-as-current-while-it-lags.md). It also covers a sole replica that is paused just as it has given a certificate out.

**Cost.** No time, and one flag in a keepalive. The replicas say 503 for the head, and are not ready, after 2 s without a leader, and for the rest of an outage of the witnesses that began with a certificate on its way or in which the leader changes.
They still serve the log by number, and take changes and orders. Behind a leader of version 5, its head is all the word there is.

**Not chosen.** Committing a certificate before holders get it costs every statement a round trip, and does not help if they go unheard. Holders that wait to be told before they serve do not help either: liars will not wait.

**Tests.** `TestBugReplicasGiveAnOldHeadWhileHoldersGoUnheard`, `TestBugReplicasGiveAnOldHeadAfterTheGiverHasDied`, `TestANewLeaderDoesNotDenyWhatItInherits` and `TestASoleReplicaThatWakesDoesNotDenyWhatItHasGivenOut` fail without the fix.
`TestReplicasGiveTheirHeadThroughAFailOverAndAnOutage` holds the cost to the above.

**Attack.** A second reader held each replica's head against the witnesses' of 2.1 s before, in 300 simulated storms with one-way cuts, deposed and paused leaders, wipes and old disks, and found none too old.
With processes in an outage that left no replica a head, `status`, `doctor`, orders, waiting changes, followers and `end-sit-out` worked, and `roster fetch --stopped` did not ([F424](F424-no-roster-from-replicas-in-an-outage.md)).
Lookups, and commands that first read the zone, wait or need a witness then. So the end of `gate.txtar`, which killed the witnesses to keep a zone from being published, could hang; `interrupt.txtar` asks the same of a log with no tick due. The tests that now ask `Current` ask what the read API asks, and are as strict.
`TestReplicasGoOnServingThroughAnOutageOfTheWitnesses` no longer covers heads, and `TestReplicasGiveTheirHeadThroughAFailOverAndAnOutage` does.
A third reader found `interrupt.txtar` as strict, once it had lost a `--force` that the first did not need. Tests with processes now try a command again while a replica says that it is catching up, and two scripts after any failure to read.
They demand the same answers, but no longer at the first try: that is this fix's cost, and only `TestReplicasGiveTheirHeadThroughAFailOverAndAnOutage` bounds it.
