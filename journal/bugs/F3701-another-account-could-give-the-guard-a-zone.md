# F3701: another account could give the guard a zone

**Found by** looking for the cause of [F3700](F3700-another-account-could-close-a-log.md) elsewhere. No release has it.

**How it shows.** While `halden resolver` is down, any account on its machine serves a zone of its own on port 5300. The guard passes those answers on. The resolver believes all that no signature covers: an unsigned zone, and the delegations of unsigned domains.

**Cause.** The guard took whoever had that port for `halden resolver`.

**Tests.** `TestAnotherAccountCannotGiveTheGuardAZone`.

**Fix.** The resolver's units have a user of their own, and the guard's nftables table drops what any other but root sends from a zone's port. A Unix socket would not do here, since systemd lets only root into the resolver's runtime folder.
