# F672: after a crash, the last good zone aged from its last change

**How it showed.** A tester of the zones left a zone unchanged for longer than `--max-age`, forced a broken one, and killed the resolver. It then served nothing until the repair (D14).

**Cause.** The zone's time was stored only with the snapshot, and that only when it changed.

**Fix** ([`restart.go`](../../internal/dns/resolver/restart.go)). A small file, `newest`, has the last statement at which the good zone was the newest, and its time. It is written once a minute, and when a zone is refused.

**Cost.** One small synced write a minute. If the zone breaks while the resolver is down after a crash, the last good one lasts up to a minute less.

**Tests.** `TestAfterACrashTheLastGoodZoneAgesFromWhenItWasLastTheNewest` failed before and passes now. `TestTheAgeOfAQuietZoneIsRecordedAsItGoes` holds the write of each minute.
