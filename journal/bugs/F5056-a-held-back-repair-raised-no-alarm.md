# F5056: a repair that resolvers hold back raised no alarm

**Found by** a model testing the owner's tools. It is [F4033](F4033-a-repair-that-resolvers-hold-back-is-no-alarm.md).

**How it shows.** A statement undoes a hijack and spoils another name's signature. Whole resolvers hold it back and serve the hijack, while the monitor reports the repair and is well.

**Cause.** Resolvers judge each version, and the monitor did not.

**Fix.** A whole monitor judges the zone with the resolver's code. While the newest version is broken, it raises `failing` and is not well. At first it did so only if a watched name had changed, which [was too narrow](F5385-a-false-denial-took-a-domain-down.md).
A monitor that has never seen a sound version warns and alerts, but stays ready, since a new log may not have had one.
A running monitor judges the newest zone every 2 s beside its reading, so no alert waits for it. A single run judges what differs from the last run's zone.

**Cost.** A running monitor checks all of the zone's signatures once at each start, and then those that change. On a busy machine the first check took 0.2 s for a million unsigned names, and 1.5 s for 100,000 signed ones, and kept under 1 MB.

**The rest** is still [F4033](F4033-a-repair-that-resolvers-hold-back-is-no-alarm.md). A light monitor, `lookup` and `check` lack the zone. They say only what the log has, and the guide says how to see that a hijack is over. Fetching the zone after each change would undo what a light monitor is for.

**Tests.** `TestARepairThatResolversHoldBackIsAnAlarm`.
