# F2530: each ballot dropped the search for full certificates

**Found by** the check of the promises (D54, D389), and a model that recorded clients' requests under faults.

**How it showed.** After several fail-overs, full certificates took 25 s, and one that had been served got 503 for 6 s. While starved replicas passed the lead round, 98 of 360 never came.

**Causes.** A search takes 2 s if any witness is down. Each ballot dropped it, with all that it had found, and so did each search for the leader's own certificates.
None began until every other replica had been asked twice, which takes 8 s with five, and began anew whenever the replica was behind or had filled a gap.
Yet a new leader that had not been behind asked no replica at all before it put a first certificate in the place of one.

**Fix.** A search outlasts ballots, and the loss of the lead. Only the threshold's answers must be of the present ballot. It asks the other replicas itself, beside the witnesses, and gives them the stragglers' 1.5 s.

**Cost.** If no witness is down, a first certificate takes a full one's place 1.5 s later than it did.

**Tests.** `TestASearchOutlastsItsBallot`, `TestANewLeaderSearchesWhileItAsksTheOtherReplicas` and `TestTheFirstCertificateWaitsForTheOtherReplicas` fail without the fix.
