# F3962: an upgraded resolver lost its zone

**Found by** upgrading the package from 0.7.1 under a real systemd, and following the changelog. No release has it.

**How it shows.** `halden setup resolver` installs the guard, and fails with `halden resolver for tld.: it does not answer`. The zone's names then get no answer until `--undo`.

**Cause.** The guard takes the zone only from one fixed user, which was called `halden-resolver`. The unit of 0.7.1 runs under a dynamic user of the same name. While it ran, `systemd-sysusers` saw that user and made none.
The guard found no such user in `/etc/passwd`, trusted only root, and dropped every answer.

**Tests.** `TestAnUpgradeMakesTheUserThatTheGuardTrusts`.

**Fix.** The user is called `halden-zone`. Having `systemd-sysusers` pass over dynamic users was not chosen: a machine's zones share the dynamic user, which would outlast restarts of one unit at a time.
