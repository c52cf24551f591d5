# F2047: a paused server made a monitor call the sound one stale

**Found by** a model testing the clients.

**How it showed.** With `--max-age 8s` and one paused server, each run exited with 1. `Client.Newest`, and so `halden history`, had the same fault.

**Cause.** A head's age was judged after the 10 s that the other server was given.

**Fix.** A survey judges each head as of when it came, and says so in `View.Fresh`. `Newest` asks the sound server again each second while it waits.

**Cost.** None.

**Tests.** `TestAHeadDoesNotAgeWhileAnotherServerHangs`, which failed before for both.
