# F61: a witness's memory had no bound in bytes

**How it showed.** A replica's offers made a witness hold 1 GiB, and signed segments 1.5 GiB. The bounds allowed 8 and 64 GiB.

**Cause.** The fetcher and the cache of segments counted things, and not their bytes.

**Fix.** The cache holds its largest segment and 64 MiB of others, and forgets the oldest first. Downloads that no certificate names take 512 MiB in all. One replica's offers have one at a time, which gives way to what a stamp names. What a node has read only for its peers takes 512 MiB.

**Cost.** If the stream fails with two offers at once, they are fetched one after the other.

**Tests.** `TestBugOffersFillAWitnesssMemory` and `TestBugSegmentsFillAWitnesssMemory`, the first cases, failed before and pass now.

**Attack.** A second reader looked for a way past the bounds, and for an honest download that they would push out, and found none.
