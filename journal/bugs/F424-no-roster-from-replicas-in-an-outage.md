# F424: `roster fetch --stopped` failed at replicas in an outage

**How it showed.** With processes: three witnesses of seven were killed, and then the leader. The command waited 30 s and failed. A replica that has lost its keys needs its output.

**Cause.** Since the fix of [F273](F273-a-certificate-that-only-its-holders-serve.md), replicas give no head in such an outage, and the command began with one.

**Fix.** With `--stopped`, if no server gives a head, it takes the last statement that any names in its `/status`, and verifies that and the handovers by number (`succession.Stopped`). That is as good as a head of any age.

**Cost.** A few seconds in that case. A cache that does not pass `/status` on cannot help.

**Tests.** `TestTheRosterOfAStoppedLogIsFoundAtAReplicaThatGivesNoHead` fails without the fix, and the first case now passes.
