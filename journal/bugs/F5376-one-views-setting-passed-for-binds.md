# F5376: one view's setting passed for BIND's

**Found by** a model testing the fix of [F5024](F5024-a-light-resolver-passed-on-a-false-chain.md). No release had it.

**How it showed.** One of BIND's views had `synth-from-dnssec no`, so `setup` added none. Another view then denied a signed domain from a light resolver's false chain.

**Cause.** `setup` took that setting for BIND's wherever it stood.

**Fix.** It counts only within the `options` block.

**Test.** `TestBINDGetsItsOptionOnlyForALightZone`.
