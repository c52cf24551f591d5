# F671: after a crash, the resolver fed a broken zone that it would have held back

**How it showed.** A tester of the zones killed the resolver within a minute of a change. A zone without NS records, or without the signature of its key-signing key, was forced, and over 600 statements passed. The resolver fed that zone, and every name was SERVFAIL (D14).

**Cause.** Those two checks compare with the last good zone. [F566](F566-a-crash-lost-the-last-good-zone.md) looked for that only once the head had been refused, so the head was compared with nothing.

**Fix** ([`restart.go`](../../internal/dns/resolver/restart.go)). One rule, also for F672 and F673: a resolver that starts takes up where the last one left off, with the zone last offered and the time at which that was last the newest. Only then does it judge the head.
If no server has the statements that lead to that zone, the head is compared with the stored one.

**Cost.** After a crash, up to a minute's statements are replayed before the jump. Servers that lack them delay the start by about a second.

**Tests.** `TestAfterACrashTheHeadIsJudgedAgainstTheLastGoodZone` failed before and passes now.
