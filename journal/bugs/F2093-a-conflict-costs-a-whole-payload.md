# F2093: a token for one name takes a gigabyte of a replica's memory

**Found by** a model testing the clients.

**How it showed.** It published 2 MB, and then sent tiny changes under the same key.

**Cause.** The HTTP layer read and decoded the payload for each conflict.

**Fix.** A conflict is found by [a print](../one-identity-for-a-request.md), in the index of keys.

**Cost.** None.

**Test.** `TestAConflictCostsNoMoreThanItsOwnSize`.
