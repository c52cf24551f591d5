# F2452: a forced copy escaped its refusal once the zone was signed

**Found by** a model checking a record of clients' requests.

**How it showed.** A forced change got 422. The zone gained its first ZONEMD record, and a copy of the change was published.

**Cause.** A forced change advances the serial only in an unsigned zone, and a refusal bound only the form that it had met.

**Fix.** A refusal goes by the form that advances the serial, whichever is submitted. That begins once no replica runs an earlier release, whose refusals would otherwise miss copies.

**Cost.** A forced change to a signed zone is hashed once more.

**Test.** `TestARefusalBindsAForcedCopyOnceTheZoneIsSigned`.

**Still open.** All of it, while any replica runs an earlier release. `TestBugARefusalBindsOnlyOneFormBesideAnEarlierRelease` is expected to fail.
