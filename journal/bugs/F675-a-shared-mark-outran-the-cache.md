# F675: with a shared `--state`, lookups through the shipped cache still failed

**How it showed.** A tester of F567's fix saw 1 to 3% of four readers' lookups fail with `behind what this client has seen`.

**Cause.** Each try read the stored mark again. The other processes raised it every second, and nginx renews a head every two.

**Fix** ([`client.go`](../../client/client.go)). A call is held to the stored mark as it was when the call began. So it still refuses all that any client had passed by then, and its head is still proved to be of the mark's log.

**Cost.** None. Of two calls that overlap in different processes, the one that ends later may have the earlier head, as before.

**Tests.** `TestALookupIsHeldToTheMarkAsItBegan` failed before and passes now. Through nginx, beside `halden follow`, none of 435 lookups failed.
