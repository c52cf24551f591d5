# F566: after a crash, the resolver had lost the last good zone

**How it showed.** A tester of the clients killed the resolver within a minute of a change. While it was down, a broken zone was forced and over 600 statements passed. It then served nothing until the repair.

**Cause.** The snapshot is stored once a minute, so the stored one was older than the one last offered, and could not be used. That far behind, the resolver went straight to the head, which was broken.

**Fix** ([`follow.go`](../../internal/dns/resolver/follow.go)). If a jump leads to a broken zone and there is no good one, the resolver replays the log from the stored snapshot to the one last offered, and serves that.

**Cost.** Normally a minute's statements, from its servers or their archive. While none has them it keeps asking, and looks for a repair between tries.

**Tests.** `TestTheLastGoodZoneOutlastsACrashAndALongAbsence` failed before and passes now.
