# F2476: a witness had more drafts than a promise holds

**Found by** a model that looked for siblings of [F2065](F2065-only-the-decoder-knew-the-limits.md).

**How it showed.** In the test world, a witness that had just moved answered a claim with 33 drafts, where 32 are allowed. A real transport would not have sent that.

**Cause.** A witness keeps 32 drafts at most past its head, but a move or a power cut can take its head back.

**Fix.** It then asks the claimant for what it lacks, and answers once it has caught up. To cut the list could hide a draft.

**Cost.** None.

**Test.** `TestAWitnessWithMoreDraftsThanAPromiseHoldsCatchesUpFirst`.
