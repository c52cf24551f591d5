# F1273: a false IXFR is cosigned until the next comparison

**How it shows.** A primary uses a serial twice, and its next IXFR fits both zones. Version 6 took the whole zone for each version unless a digest vouched for the steps, and had a test of this.

**A limit.** It is L14 of [the threat model](../../docs/threat-model.md#what-is-not-promised), and the price of [believing an IXFR](../believing-an-ixfr.md).

**Test.** `TestBugAZoneThatThePrimaryNeverHadIsCosigned` is that test, and is marked.
