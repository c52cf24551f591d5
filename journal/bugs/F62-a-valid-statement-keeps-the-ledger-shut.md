# F62: a valid statement left a folder that would not open

**How it showed.** A witness was killed after a statement with a batch of 4,194,304 edits and one more change. It could not start again.

**Cause.** Opening joined the batch, the changes and those of other statements into one list, and held that to the bound of one.

**Fix.** The parts are joined only up to 4 MiB, which cannot be too many edits. A larger one is applied alone, as it was when it was signed.

**Cost.** None.

**Tests.** `TestBugAValidStatementKeepsTheLedgerFromOpening` fails without the fix, and now passes.

**Attack.** A second reader read how the lists are joined, and found nothing.
