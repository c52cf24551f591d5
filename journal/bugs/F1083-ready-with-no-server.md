# F1083: `/readyz` succeeded with no DNS server at all

**How it showed.** Without `--notify` it said `serving`, though nothing had taken the zone.

**Cause.** With no server named, it spoke only of `halden resolver`.

**Fix.** It fails, and names the flag.

**Tests.** `TestItIsNeverReadyWithoutAServerToAsk`.
