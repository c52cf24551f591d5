# F3890: a resolver gave up a long download

**Found by** the race against Knot with links of 50 Mbit/s. Release 0.7.1 has it too.

**How it shows.** A first zone of a million delegations is published. The resolver logs `cannot follow the log; still trying` twice, and then fetches the whole zone. It downloaded 660 MB for 264, and served the zone a minute later than it could have.
A re-signing of six million did the same on any link of under about 240 Mbit/s, by arithmetic.

**Cause.** The 30 s that the resolver waits for a statement also covered the download of its payload.

**Tests.** `TestAChangeThatTakesLongToDownloadIsNotGivenUp` and `TestATimeoutAllowsForAPayloadOnlyWhileItComes`.

**Fix.** `Follower.Timeout` gives a payload that is still coming a second more for each megabyte. Servers that refuse it, or send nothing, are given up after 30 s as before.
To wait for as long as any bytes come was not chosen: one server that trickles an old payload, which the others have pruned, could then keep the resolver from a sound head for hours.
