# F1087: `setup resolver` took servers that could not be looked up after a restart

**How it showed.** The guide warned of it, and `setup` did not look.

**Cause.** The servers' names lay in the zone that was to come from them.

**Fix.** It wants one by its address, in `/etc/hosts`, or with a name outside the zone. That such a name does not rest on the zone in turn is not checked.

**Tests.** `TestSetupWantsAServerThatCanBeFoundWithoutTheZone`.
