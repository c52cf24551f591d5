# F3873: a monitor without its passes skipped changes

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** The file `passes` in a monitor's folder is lost or damaged. The next run prints the present records, and no change that was made and undone since the last run.

**Cause.** The monitor read the statements first, without knowing its labels, and fetched the passes after that.

**Tests.** `TestAMonitorThatHasLostItsPassesMissesNoChange`.

**Fix.** It fetches the passes as soon as it has loaded its place.
