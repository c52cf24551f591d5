# F905: a sole replica that was restored from before a removal waited, and did not say why

**How it showed.** A tester of the operator's tools removed all replicas but one, and restored that from an earlier backup. It rightly waited for the others, but nothing named `--rebuild`, which ends the wait (B23).

**Cause.** [F832](F832-replicas-that-can-elect-nobody-do-not-say-so.md)'s message needed a majority of the log's replicas to answer.

**Fix.** It is also given when all that the configuration lists do.

**Cost.** None.

**Tests.** `TestASoleReplicaThatIsRestoredFromBeforeARemovalGoesOn` failed before and passes now, and follows the advice. So does the tester's case.

**With [one consensus](../one-consensus.md).** It goes on within 5 s, so there is nothing to say.
