# F481: a forged approval was confirmed, and could stop the log

**How it showed.** In a storm, an operator's approval of one roster was confirmed while another was proposed. Then, in a test: a roster was withdrawn and proposed again, and a follower that lagged was sent nonsense
as an approval. Anyone may send one. It entered the replicated log, and once a threshold had approved, no statement was made any more: each had a handover whose signature did not match.

**Cause.** A replica did not check the signature of a witness that had approved already. But it judged the order later, by a newer state, in which that approval could be gone.

**Fix.** The check is spared only for the very bytes that the state has (`Approve` in `authority/handover.go`).

**Cost.** A wrong approval in the name of a witness that has approved costs a check, like any other. The API paces those. A replica of version 5 still has the fault; `halden roster withdraw` clears the approvals.

**Tests.** `TestAWrongApprovalIsRefusedThoughItsWitnessHasApproved` and `TestAForgedApprovalDoesNotStopTheLog` fail without the fix.
