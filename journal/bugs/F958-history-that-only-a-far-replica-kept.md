# F958: history that only a far replica kept was hardly ever fetched

**How it showed.** A tester who checked the promises added a replica 200 ms from the only node with the oldest history. It said 503 of the old certificates for good, and `halden replica remove` waited (B9, D33).

**Cause.** The near peers, who had pruned, were forgiven their strikes faster than they earned them, so the far one never ranked first. The search of [F948](F948-history-that-only-a-far-witness-kept-was-never-fetched.md) asked only witnesses.

**Fix.** A replica begins each search with the other replicas, and a witness each pass over the roster.

**Cost.** While fills fail, that many more questions.

**Tests.** `TestHistoryIsFetchedFromTheOneFarReplicaThatKeepsIt` failed before for a replica; a witness, with only two replicas to choose from, got there. `far-keeper`, in the check of the promises, has it with real processes.

**Attack.** A tester found that a witness asked only the replicas in its configuration. It now asks those that it has heard of too: `TestAWitnessFetchesHistoryFromAReplicaThatItHasOnlyHeardOf` failed before.
