# F5094: in a large busy zone, a batch stops all other changes

**Found by** a model testing the limits, in 0.8.0.

**How it shows.** A million delegations take 2,000 small changes a second, and a batch moves 600,000 other names. No change gets a receipt for 12 to 18 s. Ticks are on time.

**Cause.** The gate moves its verdict on the batch past the changes that have overtaken it, and halted for the second such move. That move had all that came during the first. Each move also looked up every moved name and every new delegation again: 8 s for 600,000.

**Fix.** The move is repeated while others pass, until at most 500 have, or they no longer get fewer. Moved names are grouped by their new servers, and one with a server outside the zone is not listed at all. A new cut with nothing below it is not looked at again, nor is a removed name or address that no delegation uses, unless a passing change comes to rely on it.
The longest gap between receipts in the story went from 6 s to under 2 s, and the batch from 27 s to 15, on a busy machine.
At a load of 200 on 32 cores, one later run had a gap of 7 s, and its batch took 79 s. That was not traced.

**On the protocol's thread.** Whenever the ledger saved the zone, the gate walked all of a waiting batch to let go of what was saved: 0.6 s. That is now done in the background, while changes wait.
A new leader also read all of a batch that its watch had yet to reach, for each change to a signed zone, and a small change was moved past any number of others. Both now go to the background too.
The simulator charges for the first, and for each move's lookups.

**Still open.** `TestBugMovingABatchLooksUpEachOfItsOwnServers` shows that the last move still looks up each different set of new servers within the zone. So a batch that gives 100,000 names their own servers halts the gate for about a second, by arithmetic.
A change that passes and clashes with the batch, by its size or its TTL, has all of it examined again while the others wait.
And the background takes one change at a time. So a small one that needs it, as one to a name with over 32 KiB of records does, waits for the whole examination of a batch, and gets 503 after 4 s.

**Tests.** `TestChangesWaitForABatchOnlyOnceFewHavePassedItOrNoFewer`, `TestMovingABatchPastAChangeLooksUpNoneOfItsNames`, `TestMovingABatchLooksUpNoNameThatItRemoves`, `TestABatchThatIsMovedIsRefusedIfItWouldBeWhenExaminedAnew` and `TestTheReplicaDoesNotWaitWhileABatchIsRebased`. The story `a-batch-in-a-large-busy-zone-stops-all-other-changes` first showed it.
