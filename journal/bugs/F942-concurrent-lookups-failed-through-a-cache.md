# F942: concurrent lookups on one client failed through the shipped cache

**How it showed.** A tester of the clients had eight goroutines share one `client.Client` behind nginx, with no fault. Up to a fifth of the lookups failed with `behind what this client has seen`.

**Cause.** As in [F675](F675-a-shared-mark-outran-the-cache.md), but within one process. Each try was held to what the other calls had accepted since, which rose faster than the cache was renewed.

**Fix.** A call is held to the mark as it began, and to what it has accepted itself ([`client.go`](../../client/client.go)).

**Cost.** Of two calls that overlap, the one that ends later may have the earlier head. One that begins after another has ended never does.

**Tests.** `TestALookupIsNotHeldToWhatOtherCallsAcceptMeanwhile` failed before. `TestConcurrentCallsNeverGoBack` is unchanged.
