# F5037: a run of firewall reloads stopped the resolver

**Found by** a model testing the package under a real systemd, at 0.8.0.

**How it shows.** `nftables` is reloaded 25 times, half a second apart. Unbound ends as `start-limit-hit`, and stays down.

**Cause.** Each repair of the guard's restarts the resolver, whose unit has systemd's limit of five starts in ten seconds.

**Fix.** `setup` gives the resolver's unit a drop-in with `StartLimitIntervalSec=0`, and `--undo` removes it.

**Test.** `TestAGuardedResolverStartsOnlyBehindTheLock` sees only that the drop-in is there. The limit itself needs a real systemd, where the tester's script plays it.

**Cost.** A guarded resolver that fails at every start is restarted without end, if its unit restarts it at all.

**Considered.** Emptying the cache without a restart. That takes a control channel for each of four resolvers, which an operator may have turned off.
