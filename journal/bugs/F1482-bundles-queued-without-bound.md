# F1482: bundles queued without bound

**How it showed.** A replica on a busy machine could judge only 4,000 changes a second, and was sent 10,000 in bundles. None got 429, and receipts took up to 25 s.

**Cause.** Bundles take turns at the machine, and the authority counts only the changes that it has seen. Those that waited for a turn were counted nowhere.

**Fix** ([`door.go`](../../internal/net/writeapi/door.go)). While 6,000 changes of a token wait for a turn, its further bundles get 429 unread. So they do for 25 ms after the authority has turned away a whole turn of them.

**Tests.** `TestBundlesDoNotQueueWithoutBound`.
