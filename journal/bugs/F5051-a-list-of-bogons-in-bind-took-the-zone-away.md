# F5051: a list of bogons in BIND took the zone away

**Found by** a model testing Halden beside other software, in 0.8.0.

**How it showed.** BIND had `blackhole` with 192.0.0.0/24. After `setup`, each name in the zone got SERVFAIL, and the command failed a minute later and blamed a stub zone.

**Cause.** The guard gives the zone's server the address 192.0.0.8, which such a BIND does not ask.

**Fix.** A setup that fails now [goes back](../setup-goes-back.md), so the resolver answers as before. To be guarded, such a BIND must still be allowed to ask that address.

**Test.** The story `a-bogon-list-in-bind-takes-the-zone-away` now passes. No test in Go has that list. `TestSetupGoesBackIfOtherNamesNoLongerResolve` shows the going back.
