# F1795: a sole leader that was deposed succeeded itself, without end

**How it showed.** The storm of writes with seed 754421 never ended. One replica had led nearly five million times in one millisecond. No release had it.

**Cause.** It had a set of one, and stepped down for a certificate of another leader's. It was most of that set, so it handed the lead down to itself at once, before it had taken the certificate.

**Fix.** A set of one has no hand-down. Such a replica claims from the witnesses, like any other.

**Tests.** `TestADeposedSoleLeaderDoesNotSucceedItself` has the story written out, and fails without the fix. The certificate must be beyond the replica's drafts, and come before any word of the higher ballot.
The test first played that seed. A review of the design found that the seed had drifted, and passed without the fix.
