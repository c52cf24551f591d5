# F5086: an overloaded gate confirmed nothing

**Who found it.** A model testing the limits.

**How it showed.** With 4,000 changes a second to one large name, and one batch, every change got 503 for as long as the load lasted.

**Cause.** There were two. The gate went on examining changes whose requests had ended, which [F5001](F5001-a-change-outlives-its-request.md) has ended.
And each turn moved the token's other changes to the back of the list, so a gate that had fallen behind became slower still.

**Fix.** Nothing is moved while only one token has changes at the gate, or for a change that is given up. In the script's last 15 s, 22,000 changes are now confirmed, 37,000 get 429, and under 1,000 get 503.

**Tried.** Leaving the requests that have timed out from the measure of the gate's pace changed nothing.

**Open, and not shown in CI.** With several tokens at the gate, a turn still takes time in proportion to the list.

**Test.** `TestATurnCostsNothingWithOneTokenOrForAChangeThatIsGivenUp`.
