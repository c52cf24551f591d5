# F2102: a key-signing key could be swapped within seconds

**Found by.** A model that ran a registry behind live signers.

**How it showed.** One version added a key-signing key, and the next had only that one. Both were published, and every name was SERVFAIL.

**Cause.** The rules for rollovers skipped the DNSKEY records.

**Fix.** They hold for those too, by the signatures of key-signing keys. A key that is revoked and stays does not count as gone. The gate does not see the parent's DS records, so to wait for those remains the signer's job.

**Cost.** A standby key must sign in one version before the old key goes in another.

**Test.** `TestAKeySigningKeyRollsNoFasterThanAnother`.
