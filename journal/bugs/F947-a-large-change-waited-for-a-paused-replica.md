# F947: through the front, a large change waited out its timeout for a paused replica

**How it showed.** A tester of the clients paused a follower, and sent changes of 1.5 MB through nginx. One in three failed after a minute, though the log was well. Nothing was lost.

**Cause.** One try may take 40 µs for each byte, and with one URL the client had nobody else to ask. The front sends a POST to one replica only, as it must.

**Fix.** With a sole server, a change of over 37 KB that has no answer after 5 s and 4 µs a byte is sent there again meanwhile, at most twice ([`client.go`](../../internal/net/writeapi/client.go)). Its key makes that safe.

**Cost.** On a link of under 2 Mbit/s, such a change may be sent three times, as it is when three replicas are named.

**Tests.** `TestALargeChangeIsSentAgainToAFrontThatKeepsItWaiting` failed before.
