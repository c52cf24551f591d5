# F2670: a restart stalled the denials of a large signed zone

**Found by** a model testing the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md). It concerns an Unbound with a stub zone.

**How it showed.** The zone had 250,000 names and NSEC3, and 200 absent names were asked for each second. After a restart of `halden resolver`, none was answered in time for 20 s, and 93% after a minute.

**Cause.** A start has no signposts along the chain of denials. Each question in flight walked the same records by itself.

**Fix.** Past its first stride, a search takes turns with the others, and goes on from where they have come to.

**Cost.** The first denials after a start, or after a new salt, still wait for one walk of the chain. In the same story, 8% were answered in time for 10 s, then 96%, and then all.

**Test.** `TestSearchesThatRunTogetherWalkTheChainOnce`, which failed before.
