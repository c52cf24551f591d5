# F2402: a second key-signing key silenced the warning of expiry

**Found by.** A model that attacked the fixes of the gate.

**How it showed.** The trust anchor's signature expired, and a young key's lasted. Unbound answered SERVFAIL, and the status said "All is well".

**Cause.** The DNSKEY records were dated by the last key-signing key's signature.

**Fix.** The replicas' warnings go by the first, since the parent may name any of them.

**Test.** `TestASecondKeySigningKeySilencesNoWarning`.
