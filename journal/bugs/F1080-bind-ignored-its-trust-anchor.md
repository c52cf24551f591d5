# F1080: with our file, BIND ignored its trust anchor

**How it showed.** An unsigned root was published with `--force`. BIND believed its DS records, and set AD on answers below them.

**Cause.** BIND validates no zone of its own, and the copy was a secondary zone.

**Fix.** The copy is in a view of its own, which the resolving view asks: [BIND asks itself](../bind-asks-itself.md). `/readyz` fails for a resolver that answers for a signed zone with authority, or rejects its keys.

**Tests.** `TestTheDNSServerKeepsItsTrustAnchor`, `TestNotReadyWhileBINDBelievesTheZone`. `TestBINDDoesNotFallBack` holds what the old file got right.

**Since [the guard](../setting-the-guard-up.md),** `TestNotReadyWhileTheResolverDoesNotValidate` plays this in place of `TestNotReadyWhileBINDBelievesTheZone`.
