# F642: a successor with the lesser log spoiled the election

**How it showed.** With the fix of [F640](F640-far-replicas-lodged-only-after-the-commit.md), one seed of `TestReplicasOnPoorLinks` had a tick of 3,017 ms. Without that fix, one seed of 60 had the same.

**Cause.** Among far replicas, the successor asks for votes without a pre-vote. If the leader's last entry had reached only the other follower, the successor could not win, and its new term
made the other's pre-vote fail. Nobody led for 1.9 s.

**Fix.** The successor skips the pre-vote only if, by their keepalives, a majority have no better log than its own. In 60 seeds the worst tick fell from 3,023 ms to 2,371.

**Cost.** None is known.

**Tests.** `TestAnHeirWithTheOlderPlanCostsNoSecondFailOver` takes two terms without the change.
