# F12: a leader in doubt took a change, and then dropped it

**How it showed.** The leader acknowledged a change, then adopted from the witnesses a statement that conflicted with it.

**Cause.** The gate judged by a log that might lack statements.

**Fix.** The gate is closed until the leader's log agrees with its ledger and with the witnesses.

**Cost.** After all replicas restart, changes wait for the inquiry, as statements do.

**Tests.** `TestBugNoChangeIsTakenBeforeAForgottenStatementIsFound`.

**Attack.** Write storms with old disks found nothing wrong with changes that came in doubt, but did with those that were in the old log already: F190.

**With [one consensus](../one-consensus.md).** There is no leader until the claim has ended, so nothing takes the change.
