# F5343: a locally signed zone failed after an upgrade

**Found by** a model testing upgrades. No release has it.

**How it shows.** Release 0.8.0 has set a zone up with `--sign-locally`. After the upgrade, `setup` for another zone rewrites Unbound's file, and every name of the first zone fails. `halden-anchors` would do the same at another zone's rollover.

**Cause.** [F3780](F3780-another-account-could-move-an-unsigned-domain.md) moved such zones to privileged ports. Unbound's file got the new port for every zone, but only the zone that was being set up moved there.

**Fix.** A zone keeps the port that its own `resolver.env` gives it, until it is set up again.

**Test.** `TestUnboundAsksALocallySignedZoneWhereItListens`.

**Cost.** None. Until its `setup` is run again, such a zone lacks the fix of F3780, as the changelog says.
