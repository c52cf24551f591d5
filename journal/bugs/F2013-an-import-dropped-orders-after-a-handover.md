# F2013: an upgrade from version 5 dropped all orders since a handover

**Found by** a model following up suspects.

**How it showed.** The replicas compacted their log while a handover was pending. After the upgrade, a token that had later been revoked published again.

**Cause.** An order counts only if it names the present revision, and a handover's publication is one. The import noted pending handovers in entries, but not in the compacted state.

**Fix.** The import kept a summary of the old state, with rules of its own. It now keeps the open statements and the known changes, and takes the same steps as the old release.
That showed [F2290](F2290-a-repeat-shifted-the-imported-changes.md).

**Cost.** None.

**Test.** `TestOrdersAfterAHandoverThatWasPendingAtACompaction`.
