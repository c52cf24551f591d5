# F1403: a replica that had led for a moment never took the leader's feed again

**How it showed.** In the simulator, before one consensus was released. An old disk claimed the lead while it was cut off, and was outbid. Afterwards it followed, but copied no waiting change.

**Cause.** A renewal keeps its feed, whose ballot was below the rival's. A standby turned only to a higher feed.

**Fix.** It turns to the feed of any plan that it takes.

**Tests.** `TestADiskFromBeforeTheGroupGrewWaitsForTheGroup` failed before and passes now.
