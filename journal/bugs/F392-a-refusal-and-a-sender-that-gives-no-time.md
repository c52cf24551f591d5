# F392: a change that was refused was published, if its sender did not say when it had sent it

**How it showed.** Two testers found it, one of the core and one of the last fixes, with real processes and curl. One replica said 422. A standby was restarted, and 82 s after the refusal it published a copy of the same request, while the first went on saying 422.

**Cause.** A request without `Halden-Sent` has ten minutes, but the replicated state kept a refusal for one. The rest was in the memory of each replica, and went with a restart or a flood of refusals.
And such a sender was told a refusal until the moment when it was forgotten, so the guards of F431, F480 and F482 did not cover it.

**Fix** ([`refusals.go`](../../internal/protocol/authority/refusals.go)). One rule for both kinds of sender: a refusal is told for 40 s, by a state that is newer than the request. For a sender that gives no time it then binds for eleven minutes,
and the state keeps it that long. A replica that has lost one of those to a flood says 503 to such senders.

**Lost disks.** To say 503 to all such senders for eleven minutes after any log has turned out to be old failed `TestStormsBeyondThePromise` and `TestASurvivorOfAnAbandonedGroupUndoesNothingConfirmed`, which demand that changes go on.
So that is done only if there was something to forget ([`notice.go`](../../internal/protocol/authority/notice.go)). Before any sender is told a refusal, the witnesses hold a notice in escrow that covers the next two minutes.
A leader that finds its log old gets the notice back with the orders, and marks it as forgotten. Witnesses that keep no escrow cannot help in this.

**Cost.** From 40 s to eleven minutes after a refusal, a repeat without the header gets 503 with the reason, where it got 422. After 4,096 refusals in eleven minutes and a restart, or after 65,536, every new change without the header gets 503 for the rest of that time.
So it does for up to 13 minutes from the last refusal, if the log has lost a statement since. The first refusal in two minutes waits for an escrow, and an order that crosses the notice gets 503 and is repeated.
With 9,999 tokens there is no room for a notice, and a sender gets 503 in place of a refusal. The notice takes the place of one token.

**Tests.** `TestARefusalHoldsForTenMinutesForASenderThatGivesNoTime` and `TestARefusalIsNotToldWhenItIsAboutToBeForgotten` failed before and pass now.
So do `TestBugARebuildForgetsARefusalForASenderThatGivesNoTime`, `TestOldDisksUndoNoRefusalForASenderThatGivesNoTime` and `TestNoRefusalIsToldToASenderThatGivesNoTimeBeforeItsNoticeIsInEscrow`.

**Attack.** A tester found that a refusal was told all through an outage, since its age went by the statements, and was forgotten soon after. For such a sender it now goes by the clock too: `TestARefusalIsNotToldThroughALongOutage`.
A tester of the notice had it refuse a copy with the header, while one without was on its way. So every refusal needs the notice now. And a draft that was never published marked it as forgotten, with no disk lost.
`TestARefusalOfACopyThatGivesItsTimeBindsOneThatDoesNot` and `TestAForgottenDraftKeepsNoSenderWaitingThatGivesNoTime` failed before.
The same tester raised the interval in a rebuild, which ended the notice early. It now says how many statements a refusal lasts (`TestALongerIntervalEndsNoNoticeEarly`). So an outage, or a longer interval, stretches the 13 minutes.
