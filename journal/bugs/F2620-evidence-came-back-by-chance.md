# F2620: a witness that had lost its disk got its evidence back only by chance

**Found by** the author of another fix, whose change drew one more random number.

**How it showed.** `TestEvidenceIsBoundedAndOutlastsDisks` failed: a minute after the loss of its disk, a witness had 15 of its peers' 16 pieces of evidence.

**Cause.** At each turn a peer sent its newest piece, and one more at random. Nothing bounded the wait for the last.

**Fix.** Each peer is sent the pieces in turn.

**Cost.** A number in memory for each peer that has been sent evidence.

**Test.** `TestAPeerIsSentAllTheEvidenceInAsManyTurns`.
