# F37: a retired roster made an old head fresh

**How it showed.** The authority kept a handover's certificate from the old roster, all of it honest, and had it sign again an hour later. A new client took that for the head, while the new roster was 100 statements on.

**Cause.** Within one roster, a witness that has signed far ahead refuses old statements. A retired roster never gets far ahead, so it would give a new time to the handover, or to the 8 statements before it, for ever.

**Fix.** A witness signs a handover only right after its certified head, and first syncs that head and settles it in its record. So once a handover has a certificate, a threshold will never sign below it again, whatever they lose power to.
The handover itself can still be stamped again, so the client never goes by its time. It dates a handover by the certificate of the statement before, which under a policy must meet the policy.

**Cost.** A handover waits for the certificate before it, and for one sync of the ledger. A client makes one more request when the head is a handover, and calls that head stale if the request fails. The bound holds once the honest witnesses run this release.

**Tests.** `TestBugARetiredRosterMakesAnOldHeadFresh`, the first case, failed before and passes now. More is in `TestNothingBelowAHandoverIsSignedAgain` and the client's
`TestAHandoverIsOnlyAsFreshAsTheStatementBefore`. The model's `no-handoverOnHead` and `no-settling-at-a-handover` break.

**Attack.** A second reader found that the first test had come to return before it checked anything. It now goes on to the client, and fails if either half of the fix is taken out.
