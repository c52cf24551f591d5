# F390: a refused change was published, by a copy from before the replicas lost their logs

**How it showed.** In write storm 100397. A change got 422, all replicas lost or rolled back their disks, and then a copy arrived that one had forwarded to another before.

**Cause.** A leader takes a forwarded change only if it names the leader's term, and an index since which the leader has forgotten no verdict. After the loss, terms and indexes were used again, so the old copy passed for a new one.

**Fix.** The copy also names its sender's last statement, which must not be before the leader's horizon. A refusal is told only once a later statement is published, and a log that has lost the refusal adopts that statement, which moves its horizon.

**Cost.** One more number in `Forward`.

**Tests.** `TestAForwardFromALogThatWasLostComesToNothing` fails without the fix.

**Attack.** A second reader delivered the old copy to every replica each 5 ms, with the term of the moment, from the restart on: after a wipe of all, a rollback of all or of two, and a mix. None of 24 runs published it, and 20 do without the fix.
