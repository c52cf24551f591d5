# F532: `setup witness --server` failed at replicas in an outage

**How it showed.** CI's tests. A witness that was being set up again, and that the log may have been waiting for, could not learn the roster in office.

**Cause.** As in [F424](F424-no-roster-from-replicas-in-an-outage.md): the command began with a head, and since the fix of [F273](F273-a-certificate-that-only-its-holders-serve.md) replicas may give none in an outage.

**Fix.** If no server gives a head, it verifies the last statement that any names, and the handovers to it (`succession.Stopped`). It says that this roster is only the last that those servers
know of. The witness follows later handovers by itself.

**Cost.** A few seconds in that case.

**Tests.** `TestAWitnessIsSetUpAtAReplicaThatGivesNoHead` fails without the fix.
