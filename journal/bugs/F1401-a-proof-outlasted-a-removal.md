# F1401: a proof of the key outlasted a removal

**How it showed.** In the simulator, before one consensus was released. A replica was removed, and the leader died within 10 s. A thief of the removed replica's folder could then lead the third.

**Cause.** A replica without a leader hears any other that has lately shown the key, and the removed one had.

**Fix.** Proofs of replicas that are neither listed nor of the set are dropped whenever a leader confirms the list.

**Tests.** `TestAThiefThatClaimsToHaveBeenAddedBackIsNotHeard` failed before and passes now.
