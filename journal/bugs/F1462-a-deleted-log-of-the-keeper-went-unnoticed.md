# F1462: a deleted promise, drafts or escrow went unnoticed

**How it showed.** By reading, before any release. With both files of one log deleted, the witness went on answering claims. With damaged drafts or orders, `end-sit-out` did nothing, and a format of a later release was overwritten.

**Cause.** A missing log looked like one that had never been written.

**Fix.** The promise says which of the other two there are, and a draft or orders above the promise show its loss. `end-sit-out` writes a damaged log anew, and a later format stops the witness. A folder from which all three are deleted still looks like one of version 6, and is an unnoticed loss like an undeclared snapshot. A mark in the signing record would show it, but version 6 could not read that record, and witnesses must be able to go back until the switch.

**Tests.** `TestTheLossOfAnyPartOfTheKeeperIsNoticed`, `TestAKeeperOfALaterReleaseIsNotOverwritten`.
