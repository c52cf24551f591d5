# F2021: `submit --zone` calls a replaced zone published already

**Found by** a model testing the clients.

**How it showed.** One replica had just been cut off, and another was paused. The command exited with 0 while a confirmed hijack was in the zone.

**Cause.** It took the highest head that came within a second for the newest. A replica serves its head for a moment after it is cut off.

**Fix.** With a token, it first has a replica deny a random key, which a replica does only after it has caught up with a leader. It accepts no zone older than that replica's head.

**Cost.** Two more requests. Without a leader the command times out, where it said "published already".

**Test.** `TestAZoneIsNotReadFromAReplicaThatWasJustCutOff`.
