# F5098: a pilot whose first command was cut short never began

**Found by** a model following the pilot's guide, in 0.8.0.

**How it showed.** Port 7480 was in use, so `halden setup authority --own-witness` waited, and the operator interrupted it. The repeat said to start the replica with `systemctl`. The log never began, since the own witness had no roster.

**Cause.** The command set the witness up only after that wait, and it cannot be repeated.

**Fix.** The witness gets its roster and its unit even if the replica has not started.

**Test.** The story `a-pilot-whose-first-command-is-cut-short-never-begins` now passes. No test in Go covers it.
