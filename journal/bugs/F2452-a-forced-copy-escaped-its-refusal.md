# F2452: a forced copy escaped its refusal once the zone was signed

**Found by** a model checking a record of clients' requests.

**How it showed.** A forced change got 422. The zone gained its first ZONEMD record, and a copy of the change was published.

**Cause.** A forced change advances the serial only in an unsigned zone, and a refusal bound only the form that it had met.

**Fix.** A refusal goes by the form that advances the serial, whichever is submitted. Earlier releases know a refusal only by the form that was submitted.
So while a replica runs one, a change goes by its own form, or by the other if the orders list a refusal of that. With any release, its refusal is told only once the leader has also refused a stand-in for the other form: `standin.go`.
A 422 that a replica of the earlier release gives itself binds the other form only at upgraded replicas.

**Cost.** A forced change is hashed once more. Its refusal takes twice as long.

**Tests.** `TestARefusalBindsAForcedCopyOnceTheZoneIsSigned` and `TestARefusalBindsBothFormsBesideAnEarlierRelease`.
