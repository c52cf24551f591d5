# F2366: after any `halden serial`, a restart holds back the standby's version

**Found by** a model trying to break the clients' fixes.

**How it shows.** The primary is dead, the standby is ahead, and all replicas restart. They raise an alarm, and publish only the standby's next version.

**Cause.** The fix of [F2057](F2057-beginning-anew-brought-back-the-standbys-zone.md) believes only a serial that it has seen change.

**Still open.** The fix stays, since without it an old zone replaces a confirmed one. The order would have to keep the serial that it replaced.

**Test.** `TestBugAfterAnOldOrderARestartHoldsBackTheStandbysVersion` is expected to fail.
