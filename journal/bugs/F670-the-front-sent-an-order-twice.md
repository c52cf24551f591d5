# F670: the shipped front sent an order twice, and the late copy revoked a new token

**How it showed.** A tester of the zones stalled the path from nginx to one replica. `curl -X DELETE /tokens/ops` got 200 from the next. A new token `ops` was added and confirmed, the path healed, and that token was gone (B29, D80).

**Cause.** nginx repeats DELETE and PUT. A replica took every order without `Halden-Sent` for a new one, even if its connection had closed.

**Fix.** [The front](../../deploy/nginx/authority.conf) dates every order that has no date, once for all its copies. And a replica begins no order whose connection has closed ([`current.go`](../../internal/net/writeapi/current.go)).
It first catches up for one without a date, so that a close which came with the request has been noticed.

**Cost.** One more entry in the replicated log for such an order. The front's clock must be within 2 s of the replicas', or its orders get 503. So does a repeated order whose first copy has taken effect.

**Tests.** `TestTheFrontDatesEveryCopyOfAnOrder` and `TestAnOrderIsNotBegunForASenderWhoHasHungUp` failed before and pass now. The tester's case holds with either half of the fix alone.
`TestBugALateOrderWithoutADateUndoesALaterOne` is expected to fail: such a copy is byte for byte a new order, so only refusing all orders without the header could stop it.

**Still open.** An order that reaches a replica without `Halden-Sent`, and is held up while its connection still looks open, cannot be told from a new one, and may undo a later order. Use `halden` or the shipped front, or send that header.
