# F2101: the key-signing key's signature could be expired

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The zone-signing key signed the DNSKEY records too, as `dnssec-signzone` has it. A version with last quarter's signature by the key-signing key was published, and every name was SERVFAIL. Nothing warned an hour before such a signature ran out.

**Cause.** Dates went by the latest signature of any key, and the check for a key-signing key read no date.

**Fix.** The DNSKEY records are dated only by the keys that a trust anchor may name, in the gate, the metric and the warnings. No such key may bring an expired signature. A premature signature no longer counts as a key's use, and an expiry over 68 years ahead counts as past, as it does for validators. Whether a zone verifies still depends on no date, so `halden resolver` holds back nothing new.

**Test.** `TestOnlyAKeySigningKeysSignatureDatesTheKeys` and `TestAPrematureSignatureDoesNotCoverForANewKey`.
