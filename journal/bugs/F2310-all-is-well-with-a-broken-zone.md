# F2310: "All is well" with a zone that was broken by force

**Found by.** The author of the fix for [F2109](F2109-all-is-well-with-expired-signatures.md), by reading the code.

**How it showed.** After a forced edit to a signed zone, validators fail and `halden resolver` holds the zone back. No replica's status said so.

**Cause.** Every replica verified the published zone, and threw the verdict away.

**Fix.** The status, its page, the doctor and an alert name the fault until it is mended, unless the policy is off.

**Test.** `TestAZoneThatWasBrokenByForceShowsUntilItIsMended` and `TestSummarize`.
