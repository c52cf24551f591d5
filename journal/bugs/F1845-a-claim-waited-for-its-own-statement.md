# F1845: a claim waited for its own statement

**How it showed.** In the storm of writes with seed 2770166, a claimant had every witness's answer and never led. The other replicas deferred to it, so the log stopped. Nothing was lost.

**Cause.** A leader that was cut off and its successor had each drafted the same empty statement. The successor had it certified, and then lost its plan. The first leader claimed, and was shown that certificate.
As the statement was its first pending one, it did not fetch it: the claim would find it. But the witnesses leave out what their certificate covers, and the successor's orders hid the claimant's own plan.

**Fix.** Whenever a finished claim's findings fall short of what is known to be certified, the ledger fetches the rest.

**Tests.** `TestAClaimantFetchesACertifiedStatementThatOnlyItsHiddenPlanHas` fails without the fix.
