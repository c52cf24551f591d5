# F5504: an `add` without a TTL is refused in a large change

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** In a small change, an `add` without a TTL takes that of its RRset. In one of over 16 KiB that is sent straight to the API, it gets 422 unless that TTL is 3600. The answer says why, and `halden submit` fills the TTL in.

**Cause.** A large change is stored before the gate sees it, so the gate cannot alter it.

**Still open.** No fix has been tried.

**Test.** `TestBugAnAddWithoutATTLIsRefusedInALargeChange`.
