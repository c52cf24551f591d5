# F3345: an unguarded ancestor's denials are kept out only with the resolver's help

**Found by** a model [forging answers behind the first guard](../a-guard-on-the-way-out.md#wrong-guesses).

**How it shows.** The key of an unguarded zone above the guarded one signs an NSEC3 record that denies a guarded name, or helps to forge one. A resolver that keeps the record may use it.

**Fix.** The guard [takes such records out of referrals](F5023-a-domain-named-as-a-hash-planted-a-denial.md), and gives them a TTL of 0 elsewhere. `setup` turns off the resolver's reuse of denials.

**Open, and not shown in CI.** That holds only while the resolver keeps [those settings](../../docs/guard.md#the-resolvers-settings). No packet shows that a resolver has answered from its cache, and the guard cannot sign as an ancestor to try it. The tests play only the shipped settings.

An unguarded root that uses NSEC3 causes no wrong answer. The guard refuses every reply with such a record, as `TestWhatAnAncestorMaySay` shows, so that root's denials fail.
