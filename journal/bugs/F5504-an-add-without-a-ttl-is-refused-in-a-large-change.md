# F5504: an `add` without a TTL is refused in a large change

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** In a small change, an `add` without a TTL takes that of its RRset. In one of over 16 KiB that is sent straight to the API, it gets 422 unless that TTL is 3600. The answer says why, and `halden submit` fills the TTL in.

**Cause.** A large change is stored before the gate sees it, so the gate cannot alter it.

**Fix.** The replica that receives a large change catches up with the leader, and fills in its TTLs from the published zone before it stores the change. Two copies of one request can then differ.
So a refusal names the request as it was sent, and before a 409 the replica reads the key's statement, to see whether that has the same request with other TTLs.

**Cost.** A change of over 8 KiB that leaves a TTL open takes one more round trip to the leader, and a lookup for each such name. If a change that is not yet confirmed alters that very TTL, the large one gets 422, as any two that clash may.
A replica of an earlier release answers as before.

**Rejected.** To keep the TTLs of large changes in the index of keys takes five bytes a record on every replica, for ten minutes.

**Tests.** `TestAnAddWithoutATTLTakesThatOfItsRRsetInALargeChange`, `TestARefusalHoldsForACopyThatWouldGetAnotherTTL` and `TestAChangeMayBecomeLargeByItsTTLs`.
