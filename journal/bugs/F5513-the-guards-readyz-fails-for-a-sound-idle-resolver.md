# F5513: the guard's `/readyz` fails for a sound, idle resolver

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A resolver has a minimum TTL of over 15 s, and no traffic. `/readyz` fails. The check is also exact only with one resolver on the machine.

**Cause.** The check wants a question of the resolver to have passed the guard in the last 15 s, and the resolver answers the probe from its cache.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
