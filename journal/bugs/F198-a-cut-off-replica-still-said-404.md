# F198: a replica that was not current still said 404 of a published statement

**How it showed.** In the first test of that part of F20's fix: `/statement/N`, `/certificate/N`, `/payload/N` and `/roster/N`.

**Cause.** The read API let through what is marked as holding for ever, and those handlers set that mark beside their error.

**Fix.** An error never holds for ever, but for a statement that was pruned.

**Cost.** None.

**Tests.** `TestANodeThatIsNotCurrentSaysOnlyWhatHoldsForEver` fails without the fix.
