# F5036: the guard could not start under its unit

**Found by** two models, one testing the package under a real systemd and one testing odd machines, at 0.8.0.

**How it shows.** `halden-guard` exits at every start. `setup` fails but leaves the locks in place, so the resolver answers for no name, also after a reboot.

**Cause.** The unit refused `capset`, which `ip` calls for any user but root. It is [F3961](F3961-the-guards-unit-could-not-start.md). No test saw it, because the stand-in for systemd ran the guard as root and with no filter.

**Fix.** F3961 allowed the call. A `setup` that fails now also takes the locks out again ([setup goes back](../setup-goes-back.md)).

**Test.** `TestTheResolversServicesRunUnderTheirUnitsFilters` runs the three services as their units' users, under a seccomp filter that is made from each unit. It fails without the line that allows `capset`.

**Cost.** None.
