# F785: through the shipped front, an order got 401 and was in effect

**How it showed.** A tester of the clients revoked a token through nginx, while one replica was down and another already had a new main token. The first replica said "in effect, but not yet safe". nginx sent the order on, and its sender got the second replica's 401, which means that nothing was done.

**Cause.** nginx repeats PUT and DELETE after a 503, an error or a timeout, and passes on the last answer. [F194](F194-an-order-was-refused-and-carried-out.md) was the same in the client.

**Fix.** [The front](../../deploy/nginx/authority.conf) takes a PUT or a DELETE to another replica only if nothing of it was sent, as nginx already does with a POST.

**Cost.** The sender of an order, or of `GET /handover`, must repeat it after a 503, as `halden` does. nginx now holds a proposed roster, of up to 32 MiB, before it passes it on. Operators must install the new file.

**Tests.** `TestTheFrontSendsAnOrderToOneReplica` and `TestTheFrontTakesAnOrderPastReplicasThatAreDown`. `TestTheFrontDatesEveryCopyOfAnOrder` now expects one copy.
