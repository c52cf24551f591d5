# F913: a newcomer that fell behind can ask only the replicas for a proof

**How it showed.** A tester of the guides saw a handover that never came, with limits of 50 KB on all replicas. With real processes, newcomers that were stopped at statement 46 and started at 2,000 stayed at 46, though a witness kept everything. Newcomers with empty folders caught up.

**Cause.** As in [F125](F125-away-longer-than-anybody-keeps.md), it needs a proof that the log extends its own, and no replica has the hashes. Witnesses do not listen to it until the handover.

**Not done.** To have witnesses admit a roster that nobody has approved, or a replica pass on an answer that it cannot check. Either gives liars something, to save an operator one step. Nothing is lost, no answer is wrong, and the log goes on under the old roster.

**Cost.** None.

**Tests.** `TestBugANewcomerThatWasAwayLongerThanAnyTrailCatchesUp` is marked as expected to fail.

**Still open.** If every replica has limits, a witness of a proposed roster that has run before does not catch up when no replica has the hashes from that time, even if a witness in office keeps everything. The handover may then wait for it. Let one replica keep everything; or stop that witness and delete `data/ledger.*` and `data/archive/`, and nothing else.
