# F2056: Unbound shunned a light resolver that was back

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** After a stop of five minutes, Unbound did not ask halden for ten more.

**Cause.** Unbound blocks a server that keeps timing out, for a quarter of an hour.

**Fix.** The shipped file sets `infra-keep-probing`. Unbound then asks again within its longest time-out, two minutes.

**Cost.** The setting applies to all servers that Unbound asks.

**Test.** `TestUnboundAsksALightResolverThatIsBack`.
