# F121: a damaged state made a node with limits give up its history

**How it showed.** As F16, but with real damage to `ledger.state`: it kept only the last 600 statements, though its history was intact.

**Cause.** A ledger at number 0 took itself for new when it jumped.

**Fix.** If it has old segments, its floor goes no higher than the oldest of them.

**Cost.** None.

**Tests.** `TestALostStateDoesNotGiveUpRetainedHistory` fails without the fix.

**Attack.** A second reader read the jump after a lost state, and found nothing.
