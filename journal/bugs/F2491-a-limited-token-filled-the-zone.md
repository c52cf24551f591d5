# F2491: a token for one name filled the zone

**Found by** a reading of the gate, and played by the fix's author.

**How it showed.** The token added records below its name up to the log's limit. No other token could then add any.

**Cause.** The zone's room was nobody's share.

**Fix.** Beyond 1 MiB, a token for some names adds no more than it leaves free. The count is kept with the shares of [F2091](F2091-a-limited-token-stops-all-takedowns.md).

**Cost.** A token that really holds most of a zone needs a higher limit, or a successor, once it has used half of the room. The count begins at the upgrade, and anew after the loss of all replicas' disks.

**Test.** `TestATokenForSomeNamesLeavesRoomInTheZone`.
