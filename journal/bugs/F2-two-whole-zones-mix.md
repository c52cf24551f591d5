# F2: two whole zones could mix

**How it showed.** With one ordinary change between two whole zones, the cosigned zone was neither, and both senders were told of success. `submit --zone` also judged its own change by a later zone, and so reported failure for a published one, or sent it again.

**Cause.** Nothing checked, when a difference was applied, that the zone was the one from which it had been made. Only a shared idempotency key kept two differences apart, and any other change gave the second another key.

**Fix.** The key has always named the root of that zone. Now the gate refuses the change, with 412, unless all earlier changes leave exactly that root. The sender reads the zone again and starts over. A receipt is believed, and no later zone is consulted. Hidden primaries take the same path, and so do clients of the last release.

**Cost.** A whole zone gets in only when no other change comes between its sender's reading and the gate. In a zone that others change every second it needs [a turn](F1481-a-whole-zone-starved.md).

**Tests.** `TestBugTwoWholeZonesMix`, `TestBugAWholeZoneLeavesAnEarlierChangeInPlace`, `TestADifferenceIsMadeOnlyToItsOwnZone`, `TestAZoneStartsAgainIfASingleChangeComesBetween`; the scripts `submit-zones-mix` and `submit-zone-then-change`.

**Attack.** Without the gate's check, 24 of 30 write storms found a mixture. With it a difference could still reach another zone through an old disk (F190) or a dropped change (F192).
