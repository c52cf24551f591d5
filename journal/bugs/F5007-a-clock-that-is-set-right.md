# F5007: a clock that was set right made a late copy look new

**Who found it.** A model testing the brief's promises.

**How it showed.** A standby's fast clock was stepped back by 70 s, and a request to it was held up for about as long. A change that had been refused was published. With 10 s, a late revocation undid a later order.

**Cause.** A copy's age was the difference between its `Halden-Sent` and the wall clock as it is now.

**Fix.** The API notes each step of the wall clock against the steady one. A date that the clock could have given before a step counts as of then.

**Cost.** After a step back, new requests count as older by that much, until the clock has passed its old reading by a minute. They get 503 if that puts them before an order, a refusal of the same change, or the last ten minutes.

**Open, and not shown in CI.** A copy that is held up for over 15 minutes, across a step back of about as much, still looks new. To allow for any length would stop a replica's writes for as long as its clock was wrong. A restart forgets the steps.

**No fix is possible with the dates that requests have.** After a step back the clock gives out the same dates again. A copy that was dated before the step, and held for as long as the step, arrives at the same moment and with the same bytes as a new request.
The replica can only take both or refuse both, and to refuse both stops its writes for the length of the step, which may be years. The 15 minutes are that choice. To save the steps would not cover a restart, since a clock is mostly set while the replica is not running.
A request would have to name the reading of the clock that its date comes from, which the specification asks of no sender.

**Test.** `TestADateFromBeforeAStepBackKeepsItsAge`.
