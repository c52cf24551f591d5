# F140: a client without a policy could lead one with a policy through a handover

**How it showed.** By reading, and then in a test. One lookup without `--policy` followed a handover that gave the demanded witness's name to another key. A lookup with the policy and the same `--state` then returned a thief's records.

**Cause.** Stored handovers were taken as judged, whoever had stored them.

**Fix.** A new file, `judged-G`, says which policies have judged the handover. A client with a policy follows any other for itself, and keeps the stored mark meanwhile.
One from an earlier release counts unless it gives a named witness a key that it has not approved.

**Cost.** To add a policy to an old folder can take pinning a later roster, as it would for a new client. So can a change to a policy's rules.

**Tests.** `TestAStoredHandoverDoesNotGetAroundAPolicy` failed without the fix.

**Attack.** The first fix had three holes. A lax policy's word counted for a strict one; a policy written for a later roster than the pinned one took every stored handover; and while a handover was yet to be
judged, the retired roster could extend the log. Each has a test in `client/store_test.go` that failed before. To distrust what earlier releases stored would stop clients whose old handovers can no longer
be judged, so `TestAHandoverStoredByAnEarlierReleaseDoesNotGetAroundAPolicy` is marked.
A third reader found nothing in `judged.go`, by reading.

**Still open.** A handover that an earlier release stored in a `--state` folder counts for any policy, unless it gives a named witness another key. If that folder was ever used without your policy, start a new one.
