# F5081: a transfer from PowerDNS that took over five minutes always failed

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** Five minutes into a transfer, the replica says that the clocks differ. They do not.

**Cause.** PowerDNS gives every message's TSIG record the time of the request. Halden held each against the present.

**Fix.** A message may bear any time from the request's to the present, give or take the usual five minutes. That allows no replay, since each MAC depends on the request's.

**Tests.** `TestAMessageMayBearAnyTimeSinceTheRequest`.
