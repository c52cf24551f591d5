# F5323: a paused resolver dropped its protection when it woke

**Found by** a model testing the last hop.

**How it shows.** A resolver with `--on-stale dnssec` is stopped for longer than `--max-age`, while the log is well. When it goes on, it lets the guard pass questions for a second or two, until a head has come.

**Cause.** The minute that the servers get to show news was measured by the clock, which also runs during such a pause.

**Fix.** That minute is counted in checks that the resolver has made.

**Test.** `TestAPauseIsNoSilence`.

**Cost.** On a starved machine the fallback comes a little later.
