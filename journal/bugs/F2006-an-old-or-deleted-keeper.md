# F2006: a promise, drafts and orders that were deleted or put back went unnoticed

**Found by** a model that played suspected losses on real processes.

**How it showed.** Two witnesses lost those files, or got one old file back, across a boot. A revoked token published, and a number was stamped twice.

**Cause.** Only the record had a mark, and only the promise said that the other two existed ([F1462](F1462-a-deleted-log-of-the-keeper-went-unnoticed.md)).

**Fix.** Each of the three has a mark, even while it is empty, and `record-owner` says that it must. A witness that finds one wrong is forgetful, unless its mirror has all three.

**Cost.** One rename for each write, with no sync.

**Test.** `TestAKeeperThatIsDeletedOrPutBackIsNoticed`.
