# F5509: absent names beside an undelegated zone get SERVFAIL

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A signed parent does not delegate the guarded zone. Absent names next to that zone get SERVFAIL in place of NXDOMAIN.

**Cause.** The record that denies them would deny the zone too, so the guard refuses it.

**Open, and not shown in CI.** No fix has been tried. The guard's tests treat this as intended.
