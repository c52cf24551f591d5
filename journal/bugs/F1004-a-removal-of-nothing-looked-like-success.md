# F1004: a removal of nothing looked like success

**How it showed.** `remove rivr.` was confirmed, and `river.` stayed.

**Cause.** An edit never fails, and the receipt said only that the change was published.

**Fix.** The receipt lists such edits as `unmatched`, and `halden submit` ends a take-down with the status 3. [The journal](../reading-records-as-bind-does.md#a-removal-that-finds-nothing) has the options.

**Tests.** `TestRemovalsThatFindNothingAreListed` and `cmd/halden/testdata/files.txtar`.
