# F2346: replicas that had been removed shut the true leader out

**Found by** a model attacking the fix of [F2095](F2095-a-thief-unlisted-the-replicas.md), which brought it in.

**How it showed.** The replicas of [F2345](F2345-removed-replicas-were-besieged.md) took a change of the key as a petition. They claimed again and again, and their guards stopped the log.

**Cause.** F2345's. Also, a claim that found them unlisted once more did not end their siege.

**Fix.** F2345's, and such a claim now ends it.

**Cost.** F2345's.

**Tests.** F2345's.
