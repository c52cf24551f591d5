# F2104: the first signed version escaped two rules

**Found by.** A model that ran a registry behind live signers.

**How it showed.** After a bare apex, the signer's first version was published with expired signatures, or with none by the key-signing key.

**Cause.** Both rules only kept a zone from getting worse than a signed one before it.

**Fix.** Both hold after an unsigned zone too, and the second also for the first zone's file.

**Still open.** The first zone's file may have expired signatures, and so may a zone that displaces an unsigned placeholder such as the example. That is how old root zones are replayed, which must go on working, and the gate cannot tell a replay from a slip. The status and the doctor raise an alarm at once.

**Test.** `TestTheFirstSignedVersionIsJudgedLikeAnyOther`, and `TestBugALogMayBeginWithExpiredSignatures` for what is left.
