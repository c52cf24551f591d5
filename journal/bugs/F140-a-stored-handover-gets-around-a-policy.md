# F140: a client without a policy could lead one with a policy through a handover

**How it showed.** By reading, and then in a test. One lookup without `--policy` followed a handover that gave the demanded witness's name to another key. A lookup with the policy and the same `--state` then returned a thief's records.

**Cause.** Stored handovers were taken as judged, whoever had stored them.

**Fix.** A new file, `judged-G`, says whether a policy has judged the handover. A client with a policy follows any other for itself, and keeps the stored mark meanwhile.
One from an earlier release counts unless it gives a named witness a key that it has not approved.

**Cost.** To add a policy to an old folder can take pinning a later roster, as it would for a new client. Clients with different policies still take each other's word, so the guide gives each its own folder.

**Tests.** `TestAStoredHandoverDoesNotGetAroundAPolicy` failed without the fix.
