# F2063: a hung primary delayed the move to the standby

**Found by** a model testing the connectors.

**How it showed.** The standby's version came after 42 s.

**Cause.** A look waited 10 s for an IXFR and 10 s for an AXFR, and the standby's serial was read only before a look.

**Fix.** A time-out ends the look, and the next look asks for the whole zone. After a look without a transfer, the standby's newest serial counts.

**Cost.** None.

**Test.** `TestOneTimeOutOfThePrimaryIsEnoughToMove`.
