# F5030: a local account said that the log is closed

**Found by** a model testing the brief's promises, at 0.8.0. It was known as N22.

**How it shows.** While `halden resolver` is stopped, the account `nobody` answers `true` on its port, and `halden-anchors` ends the zone's protection.

**Cause and fix.** It is [F3700](F3700-another-account-could-close-a-log.md): `halden-anchors` now asks only by a Unix socket that no other account can make. The tester's script is right with that fix.

**Test.** `TestAnotherAccountCannotCloseALogOrGiveItAnAnchor`.

**Cost.** None.
