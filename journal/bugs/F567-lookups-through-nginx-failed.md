# F567: lookups through the shipped nginx cache often failed

**How it showed.** A tester of the clients saw 20 to 45% of `halden lookup` fail with `behind what this client has seen`, with no fault.

**Cause.** One lookup is several requests, each cached with a head of its own. nginx counts in whole seconds, and so keeps one for up to 2 s. The client's five tries were over after 0.75 s.

**Fix** ([`race.go`](../../client/race.go)). A server that is behind the mark is tried for 3 s. No head below the mark is accepted, as before.

**Cost.** Such a lookup waits for the cache, up to about 2 s. If all servers are truly behind, the error comes after 3 s.

**Tests.** `TestALookupOutlastsWhatACacheKeeps` failed before and passes now. Through nginx, none of 637 lookups failed: plain, with a policy, and with a shared `--state`.
