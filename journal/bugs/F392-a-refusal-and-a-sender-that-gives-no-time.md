# F392: a change that was refused was published, if its sender did not say when it had sent it

**How it showed.** Two testers found it, one of the core and one of the last fixes, with real processes and curl. One replica said 422. A standby was restarted, and 82 s after the refusal it published a copy of the same request, while the first went on saying 422.

**Cause.** A request without `Halden-Sent` has ten minutes, but the replicated state kept a refusal for one. The rest was in the memory of each replica, and went with a restart or a flood of refusals.
And such a sender was told a refusal until the moment when it was forgotten, so the guards of F431, F480 and F482 did not cover it.

**Fix** ([`refusals.go`](../../internal/protocol/authority/refusals.go)). One rule for both kinds of sender: a refusal is told for 40 s, by a state that is newer than the request. For a sender that gives no time it then binds for eleven minutes,
and the state keeps it that long. A replica that has lost one of those to a flood says 503 to such senders.

**Tried.** To say 503 to them for eleven minutes after a log has turned out to be old, too. That stops every such sender after each rebuild, and `TestStormsBeyondThePromise` and
`TestASurvivorOfAnAbandonedGroupUndoesNothingConfirmed`, which demand that changes go on, then fail. Not tried: to put refusals in escrow with the witnesses, as orders are.

**Cost.** From 40 s to eleven minutes after a refusal, a repeat without the header gets 503 with the reason, where it got 422. After 4,096 refusals in eleven minutes and a restart, or after 65,536, every new change without the header gets 503 for the rest of that time.

**Tests.** `TestARefusalHoldsForTenMinutesForASenderThatGivesNoTime` and `TestARefusalIsNotToldWhenItIsAboutToBeForgotten` failed before and pass now. `TestBugARebuildForgetsARefusalForASenderThatGivesNoTime` is expected to fail.

**Attack.** A tester found that a refusal was told all through an outage, since its age went by the statements, and was forgotten soon after. For such a sender it now goes by the clock too: `TestARefusalIsNotToldThroughALongOutage`.

**Still open.** If most of the replicas lose or roll back their disks just after a change was refused, a copy of that request which arrives afterwards without `Halden-Sent` is judged anew, and may be published. Send that header, as `halden` does.
