# F2253: changes that get 400 or 413 are not logged

**Found by** a model testing the operator's tools.

**How it showed.** The replica's log had no line for them.

**Cause.** The handler returned before the first line was written.

**Fix.** Every refusal of a valid token's change is logged by one function. A request without a valid token is still not logged, or strangers could fill the log.

**Cost.** None.

**Test.** `TestAChangeThatCannotBeReadIsLogged`.
