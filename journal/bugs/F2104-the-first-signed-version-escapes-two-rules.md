# F2104: the first signed version escaped two rules

**Found by.** A model that ran a registry behind live signers.

**How it showed.** After a bare apex, the signer's first version was published with expired signatures, or with none by the key-signing key.

**Cause.** Both rules only kept a zone from getting worse than a signed one before it.

**Fix.** Both hold after an unsigned zone too, and the second also for the first zone's file.

A first zone whose SOA record has a current signature is no replay, and may have no expired one, such as that of an offline key.

**Still open.** A first zone's file passes if the signature of its SOA record has expired too, and so does such a zone that displaces an unsigned placeholder. That is how old root zones are replayed, which the guides promise, and a slip has the very same bytes. The status and the doctor raise an alarm at once.

**Test.** `TestTheFirstSignedVersionIsJudgedLikeAnyOther`, `TestOnlyAnOldFirstZoneMayHaveExpiredSignatures`, and `TestBugALogMayBeginWithExpiredSignatures` for what is left.
