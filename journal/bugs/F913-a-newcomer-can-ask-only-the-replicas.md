# F913: a newcomer that fell behind can ask only the replicas for a proof

**How it showed.** A tester of the guides saw a handover that never came, with limits of 50 KB on all replicas. With real processes, newcomers that were stopped at statement 46 and started at 2,000 stayed at 46, though a witness kept everything. Newcomers with empty folders caught up.
A reader found the sibling: under such replicas no newcomer could fetch the history, so it went with the retired witnesses though no disk was lost.

**Cause.** As in [F125](F125-away-longer-than-anybody-keeps.md), it needs a proof that the log extends its own, and no replica has the hashes. Witnesses did not listen to it until the handover.

**Fix.** When an approved handover has waited 10 s for its newcomers, the leader shows the approvals to the witnesses in office (`Approved`). One that has verified them lets the newcomers ask for the published log, and for nothing else (`witness/guests.go`).
It believes neither that roster's key for the authority, nor its new keys for witnesses that it knows. It shuts the newcomers out two minutes after the leader last asked, as after a withdrawal.

**Cost.** One new message, which earlier builds drop. While such a handover waits, each witness gets it every 20 s, and spends one pairing on it. The newcomers share the budget for answers with the other witnesses.
Such a newcomer catches up only after the approvals.

**Tests.** `TestANewcomerThatWasAwayLongerThanAnyTrailCatchesUp` and `TestNewcomersFetchTheHistoryThatOnlyWitnessesHave` fail without the fix. The first was the marked test, whose network refused newcomers by their names; it now goes by what each witness admits.
`TestOnlyTheNewcomersOfAnApprovedRosterAreGuests` has false approvals and a withdrawal. `TestBugAWitnessWithNewKeysThatWasAwayLongerThanAnyTrailCatchesUp` is marked as expected to fail.

**Not done.** To admit a new key under a name that is in office. The transport does not say which key sealed a message, so the holder could speak for that witness, though the roster may be withdrawn.

**Second fix.** Guests are deleted, with their message. Replicas now keep every hash ([F125](F125-away-longer-than-anybody-keeps.md)), and a handover waits for one that has the whole history ([F911](F911-a-handover-does-not-wait-for-history.md)), so a newcomer needs nobody else.
That also covers a witness in office with new keys, which could not be a guest. Both tests of catching up pass, in `newcomer_away_test.go`.

**Today.** Those two are `TestANewcomerThatWasAwayLongerThanAnyReplicaKeepsCatchesUp` and `TestAWitnessWithNewKeysThatWasAwayLongerThanAnyReplicaKeepsCatchesUp`. `TestHistoryOutlastsAHandoverInWhichNobodyStays` holds the sibling.
