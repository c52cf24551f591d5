# F2043: `history` and `follow` showed a replaced server as kept

**Found by** a model testing the clients.

**How it showed.** Two changes in one statement each replaced a name's NS records. The lines were those of one change that keeps both servers.

**Cause.** Edits were spelt one by one and joined, but all `replace` lines of an RRset are read as one edit.

**Fix.** `zone.FormatEdits` spells a second replacement as `remove`, then `add`. History, `follow --changes` and the light monitor use it.

**Cost.** None.

**Tests.** `TestTheLinesOfAHistoryHaveTheEffectOfItsEdits`, which failed before.
