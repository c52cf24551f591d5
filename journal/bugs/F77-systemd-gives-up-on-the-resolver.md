# F77: systemd would give up on the resolver

**How it showed.** By reading: a fault that lasts for six seconds at the start, such as a port in use, would leave the unit failed for good.

**Cause.** Its unit lacked the `StartLimitIntervalSec=0` of the other two.

**Fix.** It has that line.

**Cost.** None. Exit status 3 still ends it.

**Tests.** `TestBugNoUnitGivesUpRestarting` fails without the fix. It only reads the files: no systemd was run.

**Attack.** A second reader saw that all three units have the line.
