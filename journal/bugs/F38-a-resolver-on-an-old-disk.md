# F38: a resolver on an old folder handed out an old zone, or one that nobody cosigned

**How it showed.** Started on a backup, `halden resolver` gave a DNS server a zone 50 minutes old. If a serial had been used twice
meanwhile, its IXFR left the server with a mixture, and `/readyz` was green.

**Cause.** It believed its disk: the stored snapshot was served at once, as was each one on the way to the head, and the stored list of
serials was taken for complete.

**Fix.** No disk is believed. Nothing is offered until the follower has asked for the head and has reached it. After every start, transfers
are whole until each server has been sent a whole zone in answer to its own IXFR; an AXFR does not count, since anyone may ask for one.

**Cost.** After a restart there is no zone until some server answers, where the disk used to be enough. A DNS server that keeps running
keeps its copy meanwhile. Each start costs one more whole transfer on loopback for each server.

**Tests.** `TestBugAResolverWithAnOldDiskAnswersBeforeItCatchesUp` and `TestBugAResolverWithAnOldDiskSendsADifferenceFromTheWrongZone`,
which first showed it, failed before and pass now. `TestNothingIsOfferedOnTheWayToTheHead` is for the replay. `TestTheLastHop` passes with
Unbound and BIND.

**Attack.** A second reader went through an old disk with a lying cache and a slow honest server, by reading. The cache can then have a zone offered that is as old as `--max-age`
allows, as in any outage, but `/readyz` fails and the first transfer is whole.
