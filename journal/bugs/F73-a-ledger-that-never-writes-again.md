# F73: a ledger whose saves had failed for days never wrote again

**How it showed.** At statement 526,000 it refused every write and asked for room. Neither room nor a restart helped.

**Cause.** Only a save ends that refusal, and only a write that succeeded started a save.

**Fix.** A write that is refused starts a save too.

**Cost.** None.

**Tests.** `TestBugALedgerThatCouldNotSaveNeverWritesAgain` fails without the fix, and now passes.

**Attack.** A second reader read the paths from a refused write to a save, and found nothing.
