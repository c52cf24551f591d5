# F392: a change that was refused was published, if its sender did not say when it had sent it

**How it showed.** Two testers found it, one of the core and one of the last fixes, with real processes and curl. One replica said 422. A standby was restarted, and 82 s after the refusal it published a copy of the same request, while the first went on saying 422.

**Cause.** A request without `Halden-Sent` has ten minutes, but the replicated state kept a refusal for one. The rest was in the memory of each replica, and went with a restart or a flood of refusals.
And such a sender was told a refusal until the moment when it was forgotten, so the guards of F431, F480 and F482 did not cover it.

**Fix** ([`refusals.go`](../../internal/protocol/authority/refusals.go)). One rule for both kinds of sender: a refusal is told for 40 s, by a state that is newer than the request. For a sender that gives no time it then binds for eleven minutes,
and the state keeps it that long. A replica that has lost one of those to a flood says 503 to such senders.

**Lost disks.** The state's refusals go into the escrow with the orders, and one is told only once the witnesses hold it. A leader in doubt lists in its log those that it lacks, and a copy without the header gets 503 until they have run out
(`lost.go`). Witnesses that keep no escrow cannot help in this.

**Tried.** To say 503 to all such senders for eleven minutes after a log has turned out to be old failed `TestStormsBeyondThePromise` and `TestASurvivorThatSleptUndoesNothingConfirmed`, which demand that changes go on.
To do so only after a recent refusal passed those, and broke five runs of the check of the promises in the same way.

**Cost.** From 40 s to eleven minutes after a refusal, a repeat without the header gets 503 with the reason, where it got 422. After 4,096 refusals in eleven minutes and a restart, or after 65,536, every new change without the header gets 503 for the rest of that time.
So it does after 4,096 refusals and a loss of disks, or [fewer](F881-bad-changes-kept-orders-waiting.md) with a large roster.
Every refusal waits for an escrow, which costs each witness a fetch and a sync. Refusals share escrows as approvals do, so while many come to a roster of 2,000, each takes about 5 s. They add up to 190 KB to an escrow.
After a refusal, as after an order, a restart of all replicas needs a threshold of witnesses that can write. The list takes the place of one token, and with 9,999 there is no room for it.

**Measured** in the simulator, with 2,000 witnesses, 5 good changes a second and a leader's link of 100 Mbit/s (1 Gbit/s in the first row), for 24 to 30 s and with one seed. A sender repeats at any replica until it is told.

| other bad changes a second | a refusal: median, worst | an order, worst | a tick, worst | a good change, worst |
| --: | --- | --: | --: | --: |
| 0 | 2.5, 2.6 s | 2.5 s | 443 ms | 1.7 s |
| 6 | 2.9, 7.8 s | 2.0 s | 463 ms | 1.7 s |
| 200, before [F881](F881-bad-changes-kept-orders-waiting.md)'s fix | never | two of three never | 465 ms | 1.8 s |
| 200 | 2.8, 8.2 s | 1.9 s | 460 ms | 1.8 s |
| 1,500, before [F882](F882-renewed-refusals-shut-out-good-changes.md)'s fix | 22 s or never | 1.9 s | 1,465 ms | 28 s |
| 1,500 | 21 s or never | 1.9 s | 490 ms | 1.8 s |

Escrows of refusals are 4 s apart, and a request waits for 4 s. One that is repeated at another replica waits for the next escrow, which makes 8 s. Slow paths, and a list that has grown for eleven minutes, were not measured.

**Tests.** `TestARefusalHoldsForTenMinutesForASenderThatGivesNoTime` and `TestARefusalIsNotToldWhenItIsAboutToBeForgotten` failed before and pass now.
So do `TestBugARebuildForgetsARefusalForASenderThatGivesNoTime`, `TestOldDisksUndoNoRefusalForASenderThatGivesNoTime` and `TestNoRefusalIsToldToASenderThatGivesNoTimeBeforeItIsInEscrow`.

**Attack.** A tester found that a refusal was told all through an outage, since its age went by the statements, and was forgotten soon after. For such a sender it now goes by the clock too: `TestARefusalIsNotToldThroughALongOutage`.
Another broke the second attempt in three ways: a copy with the header was refused while one without was on its way, a draft shut such senders out with no disk lost, and a longer interval ended the wait early.
`lost_refusals_test.go` has each of those, and that other changes go on.
A tester of the escrowed refusals found that they let a log's own escrow outrank it. A leader then took that for a thief's, and a thief could slip one in between. One that is not in doubt now reads no escrow of its own revision.
And a stream of refusals kept a removed leader in office, which now stays for 10 s at most. `TestALeaderTakesNoEscrowOfItsOwnRevisionForAThiefs` and `TestAStreamOfRefusalsKeepsNoRemovedLeaderInOffice` failed before.
A last one had a handover go through before the next roster held the refusals: `TestAHandoverWaitsForARefusalThatTheNextWitnessesLack`.
