# F3700: another account could close a log at a resolver

**Found by** reading the code. No release has it.

**How it shows.** While `halden resolver` is down, any account on its machine listens on port 9530 and answers `/closed` with `true`. `halden-anchors` then takes the zone out of the DNS server and the guard, until setup is run again.
On port 5300 the same account could give an island without keys a trust anchor of its own, or move an anchor to keys that the parent lists and the log does not have.

**Cause.** `halden-anchors` took whoever had those ports for `halden resolver`.

**Tests.** `TestAnotherAccountCannotCloseALogOrGiveItAnAnchor`.

**Fix.** It asks only by two Unix sockets in the resolver's runtime folder, where no other account can write. [The other ways](../closing-a-log.md#who-says-so).
