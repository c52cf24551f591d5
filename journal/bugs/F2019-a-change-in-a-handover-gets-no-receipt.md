# F2019: a change in a handover gets no receipt

**Found by** a model checking a record of clients' requests, and two others.

**How it showed.** An add without a TTL in a handover's statement got 503 for good. Removals in that statement were falsely listed as unmatched.

**Cause.** The HTTP layer parsed the payload as changes, but a handover's begins with the roster.

**Fix.** A repeat is known by [a print](../one-identity-for-a-request.md). The one function that finds the changes in a payload, `intake.ChangesIn`, serves the replay too.

**Cost.** None.

**Test.** `TestChangesInAHandoverGetTheirReceipts`.
