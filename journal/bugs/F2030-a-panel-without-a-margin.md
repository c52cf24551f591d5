# F2030: under a bare majority, an honest authority stamped twice

**Found by** a model testing the authority.

**How it showed.** With a threshold of 201 of 401, two replicas and 200 witnesses stamped a statement. The third replica went on with the other 201, and stamped another.

**Cause.** The keepers that a draft needs were capped at the threshold's share of the panel, which took away the margin for luck: 200 of 400.

**Fix.** There is no cap. If the margin does not fit, the panel doubles, and if no panel will do, the draft is lodged on a threshold.

**Cost.** A roster of over 400 whose threshold is under about 68% asks more witnesses for each draft. Nothing changes at 70%.

**Tests.** `TestThePanelSuitsEveryThreshold`, `TestHalfOfTheWitnessesLodgeNothingUnderABareMajority`.
