# F1421: no claim got past a handover that only the witnesses had taken

**How it showed.** In two of 200 harsh write storms the log stopped for good, with every replica running.

**Cause.** The leader had the handover's certificate held, and then lost its set. Witnesses with that certificate answer no claim of the old roster. The claimant kept the certificate beside its pending statement, to publish once it led, and so never left the old roster.

**Fix.** A claimant takes a handover's certificate into its ledger at once, and then claims from the next roster. A leader that has lost its set stands down to do the same.

**Cost.** None.

**Tests.** `TestTheLastReplicaGetsPastAHandoverThatOnlyTheWitnessesHaveTaken`.
