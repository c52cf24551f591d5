# F3961: the guard's unit could not start

**Found by** following the resolver's guide under a real systemd, once [F3960](F3960-the-resolvers-units-could-not-start.md) was fixed. No release has it.

**How it shows.** `halden-guard` exits at every start with `ip -4 -batch -: exit status 1`. Its routing rules are in place by then, so the resolver can ask nobody until `halden setup resolver --undo`.

**Cause.** The guard runs `ip` to watch its routing. For a user other than root, `ip` drops its capabilities with `capset`, and exits in silence if that fails. The unit refused `capset` as one of `@privileged`.

**Tests.** `TestTheGuardsUnitLetsItRunIP`.

**Fix.** The unit allows `capset`. Its bounding set is empty, so the call can gain nothing.
