# F2224: a client kept a dead connection of HTTP/2

**Found by** a model testing the clients and connectors.

**How it showed.** A firewall forgot a resolver's connection. After 420 s it still lacked a change, though new connections worked.

**Cause.** To give a request up closes no connection of HTTP/2, and the default transport sends no pings.

**Fix.** The client's own transport pings after 5 s of silence, and allows 5 s for the answer.

**Cost.** A ping every 5 s on an idle connection, for 90 s. A program that wants another transport must set `Config.HTTP`: `http.DefaultTransport` is no longer used.

**Tests.** `TestAFollowerLeavesADeadConnectionOfHTTP2`, which failed before.
