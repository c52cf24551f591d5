# F46: around a change of the authority's key, a fork left no evidence, and valid evidence was thrown away

**How it showed.** Every witness refused a fork at the first number under a new key, and none kept evidence. And a monitor blamed a server for two stamps by the old key at that number.

**Cause.** Evidence of a fork needed one key's signature on both the statement and the log before it, and the new key had signed no such log. The client tried only the roster of the evidence's number.

**Fix.** The log before may be shown by a valid certificate of the previous roster, with its threshold: the retired authority key alone can frame nobody. `cosign.Accused` tries each roster that
is known, for the client and for `halden verify`.

**Cost.** Such evidence needs both rosters, as `halden verify --server` has them, and is only as good as the retired roster's keys (L6). A node of an earlier release takes it for a forgery, and fines its sender.

**Tests.** `TestBugAForkJustAfterAChangeOfKeyLeavesNoEvidence` and `TestBugMonitorDropsEvidenceFromJustBeforeAChangeOfKey`, the first cases, failed before and pass now.
`TestAForkJustAfterAChangeOfKeyTakesBothRosters` checks the file offline, and that it frames nobody.

**Attack.** The monitor checked evidence before it had accepted the heads. So with the log standing at a handover, as it does after this very fork, it threw away all evidence against the new key and exited
with 0. It now asks again (`TestEvidenceAgainstARosterThatThisPassLearnsOf`, which failed before). Both checkers, `lab/history` and `checker/format`, refused the new evidence, and now accept it, each with a test.
