# F1844: a leader hashed its first zone, and was taken for dead

**How it showed.** With [a first zone of six million names](../the-slow-changes-of-a-large-zone.md#the-34-s) and its limit lifted, each leader stalled for 2.4 s and was deposed. The log never began.

**Cause.** The leader hashed the zone on its own thread at each try, and so did a standby that was asked to store it.

**Fix.** A replica hashes it once, when it reads it at its start.

**Test.** `TestTheFirstZoneIsHashedBeforeAReplicaLeads` fails without the fix.
