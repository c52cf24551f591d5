# F784: a transfer into a closed connection counted, and the resolver was ready with an old zone

**How it showed.** A tester of the clients paused `halden resolver` for 25 s while it recorded a transfer. Unbound gave up, and kept the old zone until the SOA's refresh, half an hour later. `/readyz` said 200 all that time (D13).

**Cause.** A transfer was recorded before its last message, whatever became of that. NOTIFY then stopped. Unbound does not tell its serial, so nothing corrected it.

**Fix.** A transfer counts only if its last message was written and drew no reset ([`served.go`](../../internal/dns/resolver/served.go)). And NOTIFY is repeated every 30 s after that, for a server that drops what it was sent in full.

**Cost.** Each DNS server gets two NOTIFY messages a minute, which BIND logs. A server that stops reading just at the last message of a transfer holds up the next zone and `/readyz`, for 30 s at most.

**Tests.** `TestATransferToAServerThatHasHungUpDoesNotCount` and `TestNotifyGoesOnAfterATransfer`.
