# F670: the shipped front sent an order twice, and the late copy revoked a new token

**How it showed.** A tester of the zones stalled the path from nginx to one replica. `curl -X DELETE /tokens/ops` got 200 from the next. A new token `ops` was added and confirmed, the path healed, and that token was gone (B29, D80).

**Cause.** nginx repeats DELETE and PUT. A replica took every order without `Halden-Sent` for a new one, even if its connection had closed.

**Fix.** [The front](../../deploy/nginx/authority.conf) dates every order that has no date, once for all its copies. And a replica begins no order whose connection has closed ([`current.go`](../../internal/net/writeapi/current.go)).
It first catches up for one without a date, so that a close which came with the request has been noticed.

**Cost.** One more entry in the replicated log for such an order. The front's clock must be within 2 s of the replicas', or its orders get 503. So does a repeated order whose first copy has taken effect.

**Tests.** `TestTheFrontDatesEveryCopyOfAnOrder` and `TestAnOrderIsNotBegunForASenderWhoHasHungUp` failed before and pass now. The tester's case holds with either half of the fix alone.

**A copy on a connection that stays open** is byte for byte a new order. But it does harm only if the same order was reversed since. So the replicas remember for ten minutes what has been taken back, and say 503 to an order without a date
that would bring such a thing about again (`reversals.go`). The cost is that whoever really means that must send the header, or wait.
`TestAnOrderWithoutADateIsRefusedOnlyWhileItMayUndoItsReversal` and `TestAProposalOrWithdrawalWithoutADateUndoesNoLaterOne` have each kind of order.

**Attack.** A tester held the copy up on its way to the front, which then dated it as new. The front now says whose date it is (`TestALateOrderThatAFrontHasDatedUndoesNoLaterOne`); install the new file. That keeps out every order but a revocation, which the tester's was: see below.
And a revocation that found no token did not keep out the addition that it was meant for. It does now, and since another tester's case also if that name was revoked just before. A repeated revocation looks the same, so after one a new token of that name needs the header too. The entry of a removal or a withdrawal that finds nothing names nothing, so for ten minutes it keeps out every addition of a replica, or every proposal, that has no date (`TestAnOrderWithoutADateIsKeptOutByOneThatWasMeantToCancelIt`). The entry in which a rebuild names its replicas can look the same, and then costs the same.

**What is left.** A revocation is exempt. With the rule, `late-revoke` in the check of the promises could not revoke a stolen token that had been replaced, and that request is byte for byte the late copy in
`TestBugALateOrderWithoutADateUndoesALaterOne`. No replica can pass both, and to revoke too much is the safer fault, so that test is expected to fail.
Nor can a copy be kept out for longer than a true order of the same bytes is: some limit there must be, and it is ten minutes.

**Across restarts and rebuilds.** That memory came from the replicated log's entries, so a replica lacked what was compacted before it started or caught up. Now an entry that takes something back leaves a refusal in the replicated state, like the gate's.
Those outlast a restart, and the witnesses hold them in escrow. A refusal is dated by the last statement, so one that is made in an outage is dated again by the next.
That costs about 60 bytes of state for eleven minutes. And a replica that has lost count of the refusals ([F881](F881-bad-changes-kept-orders-waiting.md)) now says 503 to orders without a date too, except revocations.
`TestBugARebuildForgetsThatAnOrderWasReversed` was marked, and passes. `TestAReversalOutlastsTheEntryThatMadeIt`, `TestAReversalIsNotLostAmongRefusals` and `TestAReversalAtTheEndOfAnOutageLastsTenMinutes` failed before.
A tester lost all disks just as a revocation was confirmed at the end of a long outage, before it was dated again. In an outage the escrow now dates it by the clock (`TestAReversalThatIsConfirmedInAnOutageOutlastsARebuild`).

**The end.** An order without `Halden-Sent` gets 428, and so does one that a proxy has dated. The memory of reversals went, with 165 lines and its tests: it could never be whole, because the request lacked the one fact that decides. `TestAnOrderWithoutADateGets428`, and the formerly marked test passes.
