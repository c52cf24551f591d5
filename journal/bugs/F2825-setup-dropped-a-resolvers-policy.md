# F2825: `setup` dropped a resolver's policy

**Found by** a model testing the clients, by reading.

**How it showed.** An operator adds `--policy` to the unit of a whole copy, as the guide says. `halden setup resolver --light` then moved the zone to a unit without it, and said nothing. So did the way back. It was shown with `--root`, and not under systemd.

**Cause.** Each kind of resolver has its own unit.

**Fix** ([`policy.go`](../../internal/ops/setup/policy.go)). `setup` refuses to move a zone from a unit that has the flag, or whose drop-ins have, to one that lacks it. It does not compare the two files, or see a flag that comes from a variable.

**Cost.** To drop a policy in the same step, first remove it from the old unit.

**Test.** `TestSetupDropsNoPolicyWhenItChangesTheKindOfResolver`.
