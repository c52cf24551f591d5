# F3348: a resolver started without the guard

**Found by** a model [trying to forge answers](../a-forgers-try.md).

**How it shows.** After a boot at which the guard is disabled, or cannot install its rules, the resolver runs unguarded and takes false records. Only `/readyz` fails.

**Cause.** Nothing in the resolver's unit depended on the guard.

**Fix.** `setup` gives that unit [a drop-in](../../deploy/resolvers/guarded.conf), with which the resolver starts after the guard and waits for its nftables table. That covers every instance of Knot Resolver, where only the first was ordered after the guard. It does not wait while the guard only observes, or once `guard.toml` is gone.

**Test.** `TestAGuardedResolverStartsOnlyBehindTheLock`.

**Cost.** Such a boot now leaves the machine with no resolver until the guard starts. The resolver's log says what it waits for.

**Considered.** A new command of `halden` as the check: after a rollback to 0.8.0 the resolver could not start. Running `halden guard install` from the resolver's unit: it would race with the guard's own repair.
