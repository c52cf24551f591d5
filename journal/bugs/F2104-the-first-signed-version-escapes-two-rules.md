# F2104: the first signed version escaped two rules

**Found by.** A model that ran a registry behind live signers.

**How it showed.** After a bare apex, the signer's first version was published with expired signatures, or with none by the key-signing key.

**Cause.** Both rules only kept a zone from getting worse than a signed one before it.

**Fix.** Both hold after an unsigned zone too, and the second also for the first zone's file.

A first zone whose SOA record has a current signature is no replay, and may have no expired one, such as that of an offline key.

Only old root zones are public and get replayed. So any other first zone is refused if its signatures have expired, as is one that displaces an unsigned placeholder.

**Second fix.** A root zone still passed in those two places, since a replay and a slip have the very same bytes. The gate no longer guesses. Such a zone passes only with `replay = true`, which `halden setup authority --replay` and a new `halden dev` write.

**Cost.** Whoever begins a log with a root zone of the past must say so.

**Tests.** `TestTheFirstSignedVersionIsJudgedLikeAnyOther`, `TestOnlyAnOldFirstZoneMayHaveExpiredSignatures`, `TestOnlyARootZoneMayBeReplayed` and `TestAnExpiredRootZoneBeginsOnlyAReplay`.
