# F140: a client without a policy could lead one with a policy through a handover

**How it showed.** By reading, and then in a test. One lookup without `--policy` followed a handover that gave the demanded witness's name to another key. A lookup with the policy and the same `--state` then returned a thief's records.

**Cause.** Stored handovers were taken as judged, whoever had stored them.

**Fix.** A new file, `judged-G`, says which policies have judged the handover. A client with a policy follows any other for itself, and keeps the stored mark meanwhile.
That goes for those of an earlier release too, which wrote no such file. A handover whose approvals meet the policy is judged without a server.
Until it is judged, a stored handover still retires the old roster.

**Cost.** To add a policy to an old folder can take pinning a later roster, as it would for a new client. So can a change to a policy's rules, or an upgrade from version 5. The error says so, and the mark is kept.

**Tests.** `TestAStoredHandoverDoesNotGetAroundAPolicy`, `TestAHandoverStoredByAnEarlierReleaseDoesNotGetAroundAPolicy` and `TestAHandoverStoredByAnEarlierReleaseIsJudgedAgain` failed without the fix.

**Attack.** The first fix had five holes. A lax policy's word counted for a strict one; a policy written for a later roster than the pinned one took every stored handover; an earlier release's handovers counted for any policy;
while a handover was yet to be judged, the retired roster could extend the log; and it still could if that handover was the second, or was stored while the client ran (`TestEveryStoredHandoverRetiresItsRoster`).
Each has a test in `client/store_test.go` that failed before.
A second reader of the last fix found no way round it, by reading, and saw its tests fail without it.
