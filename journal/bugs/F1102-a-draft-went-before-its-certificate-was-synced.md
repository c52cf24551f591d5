# F1102: a witness deleted a draft before its certificate was synced

**How it showed.** In [the model of one consensus](../one-consensus.md), and then in a test. A witness kept a draft, got its certificate without having signed, answered an inquiry, and lost power. It then showed neither.

**Cause.** A draft went as soon as the head passed it, because the signers' votes would show the statement. But those may all have answered an inquiry before they voted. That inquiry could miss a lodged statement, and its leader stamp a second one.

**Fix** ([`drafts.go`](../../internal/protocol/witness/acceptor/drafts.go)). The store syncs the ledger before it is rewritten. If that fails, it keeps the drafts of the last window.

**Cost.** One sync of the ledger for each rewrite of the store, which is every thirtieth draft on a quiet log and every second on a busy one, and up to a window of certified drafts in memory.

**Test.** `TestADraftOutlastsACertificateThatIsNotSynced` failed before.

**The rest.** A draft also gave way to one that was eight numbers later. It no longer does: a witness keeps no draft over 16 numbers past its head, and lets go of one only for a certificate that is synced.
`TestTheDraftsThatMayHaveBeenStampedAreKept` holds it to that.
