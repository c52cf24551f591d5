# F2020: an add without a TTL is refused after a fail-over

**Found by** a model checking a record of clients' requests.

**How it showed.** The add had taken its TTL from a waiting change, which the next leader dropped. It then got 422.

**Cause.** The feed has only the completed change. The next leader judged that, and its refusal bound the request as it was sent.

**Fix.** The new leader takes the TTLs out again, if the result is the attempt that the feed names. And it refuses no inherited change: it drops one that does not pass, so a repeat is judged as it was sent.

**Cost.** None.

**Test.** `TestAnInheritedAddWithoutATTLTakesThePresentOne`.
