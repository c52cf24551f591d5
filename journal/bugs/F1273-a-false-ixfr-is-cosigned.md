# F1273: a false IXFR was cosigned until the next comparison

**How it showed.** A primary uses a serial twice, and its next IXFR fits both zones. Version 6 took the whole zone for each version unless a digest vouched for the steps, and had a test of this.

**Cause.** [An IXFR was believed](../believing-an-ixfr.md), for speed.

**Fix.** An IXFR now only shows whether there is a new version, which is then transferred whole. `believe_ixfr`, which is off, brings back the old way.

**Cost.** Each replica transfers each version whole, so a version takes time in proportion to the zone. [A sum](../a-version-is-checked-by-a-sum.md) has since cut that to one AXFR, at one replica.

**Test.** `TestBugAZoneThatThePrimaryNeverHadIsCosigned`.
