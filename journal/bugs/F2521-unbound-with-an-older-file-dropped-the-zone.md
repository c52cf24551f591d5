# F2521: a record that is set aside takes the zone from an Unbound with release 7's file

**Found by** a model testing the fix of F1274, which caused it.

**How it showed.** The program was upgraded, and Unbound still had `zonemd-check: yes`. One registrant's short DS digest then made it drop the whole zone.

**Cause.** Only Halden can check the digest of such a zone. Release 7 held it back, and the new resolver offered it.

**Fix.** Unbound's files now have a local zone that says that the check is off. Before it offers such a version, `halden resolver` asks each DNS server for that name. If one fails, the version is held back, and `/readyz` says to run `setup` again. It goes out once that server answers.
To leave out the ZONEMD record is no way out: Unbound drops that zone too.

**Cost.** Until then no change reaches that machine's DNS servers, as in release 7.

**Still open.** An Unbound with the older file still drops the zone if it cannot be asked when that version comes (it is down, or `--notify` does not name it), or if the resolver has no earlier version. A model testing the fix found two more cases, which have no test: the file of version 5 or 6, and a resolver that restarts before Unbound does.

**Tests.** `TestAnUnboundThatChecksZONEMDKeepsItsZone` failed before. `TestBugAnUnboundThatChecksZONEMDAndWasDownGetsNoZone` is expected to fail.
