# F2400: a zone with one key could not gain a key-signing key

**Found by.** A model that attacked the fixes of the gate.

**How it showed.** The old key, without the flag, and the new one both signed the keys. The version was refused as signed only by the new key. The fix of [F2102](F2102-a-key-signing-key-is-swapped-in-seconds.md) brought this.

**Cause.** Each version's possible trust anchors were worked out apart.

**Fix.** A key that could be the old version's anchor counts in the new one too.

**Test.** `TestAZoneWithOneKeyMayGainAKeySigningKey`.
