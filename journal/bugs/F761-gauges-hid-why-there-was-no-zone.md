# F761: a resolver without a zone did not say why in its metrics

**How it showed.** A tester of the clients started a resolver under an unmet policy. `/readyz` said so, but `halden_resolver_policy_unmet` was 0. So was `halden_resolver_zone_broken`, if the first zone was broken.

**Cause.** Every gauge gave a default while there was no verified zone, also these two, which do not describe one.

**Fix** ([`health.go`](../../internal/dns/resolver/health.go)). They are read with or without a zone.

**Cost.** None.

**Tests.** `TestTheGaugesSayWhyThereIsNoZone` failed before and passes now.
