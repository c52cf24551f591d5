# F5504: an `add` without a TTL is refused in a large change

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** In a small change, an `add` without a TTL takes that of its RRset. In one of over 16 KiB that is sent straight to the API, it gets 422 unless that TTL is 3600. The answer says why, and `halden submit` fills the TTL in.

**Cause.** A large change is stored before the gate sees it, so the gate cannot alter it.

**Still open. A fix was tried, and undone.** The replica that received a large change filled in its TTLs from the published zone, and read the key's statement before it said 409: see [the patch](../ttls-of-large-changes.patch).
That worked among replicas of one release. But an earlier release takes the published bytes for another change, and so gave a false 409 ([F5720](F5720-an-old-replica-denied-a-published-large-change.md)), which is worse than a refusal that says what to do.

It needs two releases: one that recognises such a repeat, and a later one that fills the TTLs in, and that can be rolled back only as far as the first.

**Test.** `TestBugAnAddWithoutATTLIsRefusedInALargeChange`.
