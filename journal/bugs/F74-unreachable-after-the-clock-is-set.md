# F74: a replica stayed unreachable for an hour after its clock was set right

**How it showed.** A replica started with its clock eight days behind. Once that was set, no witness could talk to it.

**Cause.** Its credential had expired by the true date, and it looked at that once an hour, by the steady clock.

**Fix.** It looks every second.

**Cost.** One more wake-up a second on a replica.

**Tests.** `TestBugAReplicaStaysUnreachableAfterItsClockIsSet`, the first case, failed before and passes now.

**Attack.** A second reader read the change, and found nothing.
