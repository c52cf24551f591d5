# F2667: Unbound failed for over a minute after halden was back

**Found by** a model testing the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md). It concerns a stub zone, whole or light.

**How it showed.** After `halden resolver` had been down for 5, 20, 45 and 100 s, Unbound failed for a further 0, 7, 10 and 73 s.

**Cause.** It doubles its wait for a silent server, up to two minutes, and sends one question in each.

**Fix.** The files for those have `infra-cache-max-rtt: 14000`.

**Cost.** They need Unbound 1.16.2. It also tries other dead servers that often. A signed child whose DS record could not be had meanwhile fails for a minute more, by a constant of Unbound's: 54 to 70 s were seen.

**Test.** `TestUnboundSoonAsksAResolverThatWasLongAway`, which failed before.
