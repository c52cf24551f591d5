# F2015: after an upgrade from version 5, an honest authority stamped numbers twice

**Found by** a model testing the operator's tools.

**How it showed.** Two of ten witnesses alone had signed the pending statements, and came back last. The new leader had stamped others at those numbers, and nodes served evidence against it.

**Cause.** The import dropped a folder's issued statements, so that those of an old disk could not outrank a lodged draft. But version 5 lodged nothing.

**Fix.** They are the pending statements of the imported plan, with their payloads, under the lowest ballot. A claim adopts them unless it finds a stamp, a draft or orders of a later leader.
Folders of version 6 are read as before, since that version lodged before it stamped.

**Cost.** The first claim waits until it has the payload of each such statement, as version 5 would have.

**Test.** `TestStatementsThatVersion5IssuedAreTheOnlyOnesAtTheirNumbers`.
