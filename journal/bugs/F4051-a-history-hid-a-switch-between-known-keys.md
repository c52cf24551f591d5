# F4051: a history hid a switch between two keys that it could read

**Found by** [the fifth independent test of the private log](../testing-the-private-log.md#the-fifth-attempt). No release has it.

**How it shows.** `--state` has a name's passes under two keys, and the entry under the one that is not in use has another delegation. The registry switches to that key, and back. `history --replay` lists neither statement, so the owner cannot tell that the other entry ever counted. A running monitor raises an alarm.

**Cause.** A switch was printed only for a key without passes.

**Tests.** `TestAHistoryShowsASwitchBetweenKeysThatItCanRead`.

**Fix.** A history with passes under several keys prints every switch in the statements that it reads.
