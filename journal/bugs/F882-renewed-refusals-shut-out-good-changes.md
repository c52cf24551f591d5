# F882: refusals renewed each other, and good changes were told to wait

**How it showed.** In the same measurement as [F881](F881-bad-changes-kept-orders-waiting.md), with 1,500 bad changes a second, which is less than the authority takes. Good changes got 429, for up to 28 s.

**Cause.** A refusal lapses behind 4,096 others, and a request that waited for it had it made again. With 2,000 witnesses a request waits 4 s for the escrow, so over 4,096 were waiting. Each renewal then made another lapse, and they took up all the room for new changes.

**Fix** ([`refusals.go`](../../internal/protocol/authority/refusals.go)). A request that has waited for a refusal does not renew it. Its sender gets 503, and the next copy does.

**Cost.** None is known. At that rate a refusal is seldom told, as before: its sender gets 503 until the flood ends.

**Tests.** `TestBugBadChangesKeepOrdersAndGoodChangesWaiting` in `lab/sim`, with `-large`. Good changes now wait for 1.8 s at most, as they do without the flood.
