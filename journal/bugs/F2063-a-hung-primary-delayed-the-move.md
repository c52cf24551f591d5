# F2063: a hung primary delayed the move to the standby

**Found by** a model testing the connectors.

**How it showed.** The standby's version came after 42 s.

**Cause.** A look waited 10 s for an IXFR and 10 s for an AXFR, and the standby's serial was read only before a look.

**Fix.** Once the other server has been ahead for 5 s, a silence of 2 s ends the look. That is never done twice in a row, so two slow servers still get a version through. A first fix only let one time-out end the look, and took 12 s.

**Cost.** Each replica asks the other server for its serial twice a second, in place of every 5 s.

**Test.** `TestOnlyAHungPrimaryIsLeftInTheMiddleOfATransfer` and `TestOneTimeOutOfThePrimaryIsEnoughToMove`.
