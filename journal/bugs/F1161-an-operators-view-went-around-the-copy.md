# F1161: an operator's own view of BIND went around the copy while `/readyz` succeeded

**How it showed.** The file said to copy the static-stub zone into one's own views. Forwarders among the options then answered in place of the cosigned root. With a `response-policy` among the options BIND did not start, and a `rate-limit` applied to its questions to itself.

**Cause.** Only the view with the copy was checked, and that view inherited the options.

**Fix.** An empty zone `_halden` beside the copy, whose SOA record must come back in a denial. It needs a static-stub zone of its own: without one, BIND denies the name from a cached NSEC record, even with `validate-except`. The view with the copy turns both options off. A view that does not answer 127.0.0.1 is still not seen.

**Tests.** `TestNotReadyWhileAViewGoesAroundTheCopy` and `TestBINDsOptionsForClientsSpareTheCopy`.

**Since [the guard](../setting-the-guard-up.md),** `TestNotReadyWhileAForwarderAnswersForTheWholeZone` plays this in place of `TestNotReadyWhileAViewGoesAroundTheCopy`.
