# F5383: a lie behind an alias to a wildcard left the monitor well

**Found by** a model testing the fixes for owners. It came with the fix of [F5460](F5460-no-lie-was-found-under-a-wildcard.md).

**How it shows.** A watched name is an alias of one that a wildcard answers, in an unsigned zone. The server gives a thief's address for that, and `monitor --dns` exits with 0.

**Cause.** Only the records of the question's own name were compared, and the rest counted as undecided.

**Fix.** Every served RRset is held against its owner's records, or the nearest wildcard's. If the proof does not show an owner, the name cannot be compared, and the round fails.

**Cost.** The monitor fails for a name whose wildcard is an alias of another name in the zone that its proof does not show, as it did in 0.8.0.

**Tests.** `TestALieBehindAnAliasToAWildcardIsFound`.
