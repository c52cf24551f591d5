# F2625: the unit had no place for the audit log

**Found by** a model reading the unit.

**How it showed.** By reading only. `audit_log` must be outside the data folder, and the unit let the witness write nothing else that outlasts a boot. A witness that cannot open the file does not start.

**Fix.** The unit has `LogsDirectory=halden-witness`, and the specification names that folder.

**Cost.** An empty folder in `/var/log`.

**Test.** `TestTheUnitHasAPlaceForTheAuditLog` reads the unit, and `TestUnitsAreValidAndHardened` has systemd check it. It was not run under systemd.
