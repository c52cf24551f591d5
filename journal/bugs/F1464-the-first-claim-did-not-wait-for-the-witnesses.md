# F1464: the first claim did not wait for the witnesses to be upgraded

**How it showed.** By reading, before any release. With all replicas upgraded and too few witnesses, the claim could not end. The witnesses that answered it served version 6 no more, so there was no way back either.

**Cause.** The first claim waited only for the replicas.

**Fix.** It also waits for a threshold that speak version 7, with at most 50 that do not, or else for 50 more than a threshold. The second way keeps 51 liars from holding up a log that already stands still. `halden doctor` advises by the first alone, which liars cannot bring about.

**Tests.** `TestTheFirstClaimWaitsForWitnessesThatCanAnswerIt`, `TestTheSwitchFromVersion6LosesNothingAndWaitsForTheWitnesses`.
