# F5385: a false NSEC3 signature took an unsigned domain down unreported

**Found by** a model testing the fixes for owners.

**How it shows.** The NSEC3 record that shows a domain to have no DS record gets a false signature. Validators behind a light resolver fail for the domain, and no monitor raises an alert.

**Cause.** That record stands at another name. A whole monitor minded a broken zone only if a watched name had changed.

**Fix.** A whole monitor raises `failing`, and is not well, whenever the zone is broken. That replaced the state which noted whether a watched name had changed since the last sound version. A single run checks only what differs from the last run's zone.

**Cost.** Every owner with a whole monitor hears of a broken zone.

**Not chosen.** To watch the record at the name's own hash misses opt-out, where another's record covers the name.

**The rest.** A light monitor cannot know that the zone is broken. That is [F4033](F4033-a-repair-that-resolvers-hold-back-is-no-alarm.md).

**Tests.** `TestARepairThatResolversHoldBackIsAnAlarm`, which also breaks the zone at another name.
