# F1795: a sole leader that was deposed succeeded itself, without end

**How it showed.** The storm of writes with seed 754421 never ended. One replica had led nearly five million times in one millisecond. No release had it.

**Cause.** It had a set of one, and stepped down for a certificate of another leader's. It was most of that set, so it handed the lead down to itself at once, before it had taken the certificate.

**Fix.** A set of one has no hand-down. Such a replica claims from the witnesses, like any other.

**Tests.** `TestADeposedSoleLeaderDoesNotSucceedItself` plays that seed, and does not end without the fix. A story that we wrote out passed without it too, and was not kept.
