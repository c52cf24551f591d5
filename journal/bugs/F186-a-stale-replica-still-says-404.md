# F186: a replica that knows that it is not current still says 404 of published statements

**How it showed.** `by-hand paused-leader` and `cut-off`, just after the fix of F20. The replica rightly said 503 for its head, and in every round 404 for `/statement/N` and `/certificate/N` of a statement
that had been out for over 3 s, also 10 s later (B9, B21, B22, D81).

**Cause.** The read API let through what is marked as holding for ever, and those handlers set that mark beside their error.

**Fix.** An error never holds for ever, but for a statement that was pruned.

**Cost.** None.

**Tests.** `TestANodeThatIsNotCurrentSaysOnlyWhatHoldsForEver` fails without the fix. The first case now passes: `checker/promises/by-hand cut-off`, which `checker/findings/` plays as `a-stale-replica-says-404`.
