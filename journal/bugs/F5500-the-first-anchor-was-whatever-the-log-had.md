# F5500: the first trust anchor was whatever the log had

**Found by** a model reading the threat model's limits.

**How it shows.** The resolver is stopped, or cannot reach the parent, while `setup` runs. `setup` then makes the log's keys the trust anchor, even if the parent lists others.

**Cause.** No answer about the DS record counted as an unsigned parent.

**Fix.** `setup` then asks again once it has restarted the resolver. If it still gets no answer, or one that contradicts the log, it [goes back](../setup-goes-back.md). `--island` says that there is no DS record to ask for.

**Test.** `TestAFirstAnchorNeedsTheParentsWord`.

**Cost.** A signed zone cannot be set up while its parent is out of reach. The unconfirmed anchor is in use while `setup` asks, for about 15 s if it is refused.
