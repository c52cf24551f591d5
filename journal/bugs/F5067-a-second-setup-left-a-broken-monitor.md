# F5067: a second `setup monitor` left a broken monitor

**Found by** a model following the guides.

**How it shows.** Setup with `--light` replaced a working whole monitor by one that read nothing. One name outside the zone failed every later setup.

**Cause.** Setup wrote its files and restarted the unit before it looked at the state or the zone.

**Fix.** It first checks the names against the log's zone, and the kind of monitor against the state. If the monitor does not get well with the new settings, setup puts the earlier ones back. The new lists stay, since they have been checked, and the monitor may have stored their names.

**Tests.** `TestASecondSetupOfAMonitorLeavesNoNameUnwatched` and `TestASetupThatFailsPutsTheMonitorsSettingsBack`.
