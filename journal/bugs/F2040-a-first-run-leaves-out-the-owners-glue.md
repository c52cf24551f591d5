# F2040: a monitor's first run left out the owner's own glue

**Found by** a model testing the clients.

**How it showed.** The address of `ns1.owner.tld` was not printed, so glue that was forged before the first run was never shown.

**Cause.** To print no name twice, the report skipped all that are watched, which takes in those below a watched one.

**Fix.** It skips only the names that it has just printed. So all that is watched is shown once.

**Cost.** A whole monitor of the apex prints the whole zone in its first run.

**Tests.** `TestAFirstRunShowsTheOwnersGlue`, which failed before.
