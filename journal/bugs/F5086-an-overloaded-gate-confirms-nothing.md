# F5086: an overloaded gate confirmed nothing

**Who found it.** A model testing the limits.

**How it showed.** With 4,000 changes a second to one large name, and one batch, every change got 503 for as long as the load lasted.

**Cause.** There were two. The gate went on examining changes whose requests had ended, which [F5001](F5001-a-change-outlives-its-request.md) has ended.
And each turn moved the token's other changes to the back of the list, so a gate that had fallen behind became slower still.

**Fix.** Nothing is moved while only one token has changes at the gate, or for a change that is given up. In the script's last 15 s, 22,000 changes are now confirmed, 37,000 get 429, and under 1,000 get 503.

**Tried.** Leaving the requests that have timed out from the measure of the gate's pace changed nothing.

**With several tokens** there were three more causes. A turn took time in proportion to the list. Tokens of which none had most of what waited were all exempt from the gate's pace.
And a change that waited for the background counted as judged once a later one had passed it. [Each token now has its own queue and pace](../each-token-has-its-own-pace.md), and at most 128 of its changes are passed.

**Cost.** A token that has 128 changes waiting for the background has its quick changes wait behind them, unless they all wait for a batch. Those that do still get 503: see [F5094](F5094-a-batch-in-a-large-busy-zone-stops-other-changes.md).

**Tests.** `TestATurnCostsNothingWithOneTokenOrForAChangeThatIsGivenUp`, `TestSeveralTokensAtTenTimesTheGatesPaceShareFourFifthsOfThat` and `TestATokensQuickChangesDoNotPassThousandsOfItsSlowOnes`.
