# F4052: a monitor that refused its first head forgot the zone

**Found by** [the fifth independent test of the private log](../testing-the-private-log.md#the-fifth-attempt). No release has it.

**How it shows.** A new monitor has `--pass-key`, while the log announces a key that the flag lacks. It raises an alarm once, and its later passes succeed. The registry then adds a second apex above the log's. The monitor moves to that zone and reports some changes, but raises no alarm, and no longer reads the entries of the first.

**Cause.** The monitor took the zone from the memory of keys, which stays empty while the first head is refused. Since the fix of [F4030](F4030-a-backdated-announcement-undid-pass-key.md), an honest announcement is enough for that.

**Tests.** `TestAMonitorWhoseFirstHeadWasRefusedSeesASecondApex`.

**Fix.** The monitor itself also keeps to the first apex that it has opened. After a restart, that is the one of its stored place.
