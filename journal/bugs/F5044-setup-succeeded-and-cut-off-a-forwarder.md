# F5044: setup succeeded, and cut off a forwarder over TLS

**Found by** two models, one following the guides and one testing odd machines, at 0.8.0.

**How it shows.** Unbound forwards over TLS, and `--pass` is not given. `setup` and `/readyz` succeed, and every name outside the zone gets SERVFAIL.

**Cause.** The guard's locks refuse port 853, and `setup` asked only about the zone.

**Fix.** `setup` asks for the SOA record of the root, of the zone and of each zone between, before and after. If one no longer resolves, it [goes back](../setup-goes-back.md), and names `--pass`.

**Test.** `TestSetupGoesBackIfOtherNamesNoLongerResolve`.

**Cost.** Those names fail for the 15 s in which `setup` tries them.

**Open, and not shown in CI.** A forwarder for only some other names is not noticed, nor is any if the resolver did not run before `setup`. `--observe` does not report port 853.
