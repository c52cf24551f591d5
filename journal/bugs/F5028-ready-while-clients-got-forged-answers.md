# F5028: ready while clients got forged answers

**Found by** a model testing the guard, at 0.8.0.

**How it shows.** `/readyz` says `serving` while anyone on the path can answer for a signed domain. In one case the guarded zone is the root, and Unbound's validator is off. In the other a later file sets PowerDNS's `dnssec=process`, which validates only for clients that ask.

**Cause.** The only check was that a true answer has AD, for a client that sets DO, and the root was exempt.

**Fix.** In a signed zone the guard asks the resolver for the text at `halden_guard_forged.ZONE`, with no DNSSEC flag. It truncates its reply to the resolver's question, and over TCP gives a text with a broken signature. If the client gets that text, or the resolver fails three times in a row without having come back by TCP, the guard is not ready. `setup` then goes back. A root is exempt only with `--island`.

**Tests.** `TestNotReadyWhileTheResolverTakesABrokenSignature`, for the root and a top-level domain with all four resolvers, and `TestNotReadyWhileNoQuestionOverTCPPassesTheGuard`.

**Cost.** The resolver sees a failed validation up to every 10 s for each zone, and may log it. A signed root of one's own, for which the resolver has no anchor, now needs `--island`.

**What failed.** The guard's ordinary questions to the resolver set CD, so they would always get the text. This one is asked as the C library would.
At first only the text was forged, at the other canaries' parent. Unbound with a light resolver, and Knot Resolver for the root, asked for another type first, and stopped at its true denial. So the name is now one of its own, and exists for every type while the guard asks.
A denial that follows the truncation was at first taken for TCP that goes round the guard. Knot Resolver finds one in its cache on its way to TCP, so that gave false alarms.

**Second fix.** At first a try showed nothing if the resolver was silent, or denied the name from its cache, and the guard was ready until a try had failed. With a minimum TTL, one client's question for that name blinded the check.
Now only a refusal makes the guard ready, and three tries in over 15 s that show nothing end that. Each try has a new name. If the resolver denies one from its cache, the guard gives that denial a TTL of 0, so that clients cannot keep renewing it.
The tests are `TestOnlyARefusedForgeryShowsThatTheResolverValidates`, `TestADenialThatHasAnsweredATryIsNotKeptAgain` and `TestNotReadyWhileAResolverWithAMinimumTTLTakesABrokenSignature`.

**Its cost.** With BIND, `/readyz` fails for up to 5 s after a restart of the guard, as it could before. A resolver that always takes over 1.5 s to refuse the record is not ready. Until `setup` has renewed its rules, a Knot Resolver is not ready at times while its clients keep asking for absent names next to the guard's.
With the shipped settings, none of the four was ever not ready in 45 s of such questions, with five kinds of zone.
