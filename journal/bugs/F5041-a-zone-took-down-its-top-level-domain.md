# F5041: guarding a zone took down the rest of its top-level domain

**Found by** a model testing the guard.

**How it showed.** With `gov.xx.` guarded, `shop.xx` got SERVFAIL if `xx.` was unsigned, or signed only with SHA-1. `setup` succeeded.

**Cause.** The guard refuses a referral that would make the zone unsigned, and so refused the root's referral to `xx.`. `setup` never looked at the zones above.

**Fix.** `setup` asks for each zone above before and after, and [goes back](../setup-goes-back.md) if one fails. Its message names this cause, and `--island`, with which the zone's own trust anchor protects it.

**Open, and not shown in CI.** If a zone above drops its DS record after `setup`, its other names fail until `setup` is run with `--island`. The guard cannot tell that from an attack.

**Test.** `TestAZoneBelowAnUnsignedParentNeedsIsland`.
