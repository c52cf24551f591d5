# F2016: a new change gets 409, and is published

**Found by** a model testing the clients.

**How it showed.** Two adds without a TTL, not in sorted order, to an RRset whose TTL is not 3600. No fault was needed.

**Cause.** The gate filled in the TTL, which altered the sum, so the replica called the change its own rival. The HTTP layer then compared the edits as typed with the sorted ones in the payload.

**Fix.** The replica knows a request by [a print](../one-identity-for-a-request.md), which is the same before and after the gate. The comparison in the HTTP layer is gone.

**Cost.** About 70 bytes for each remembered key whose TTL was filled in.

**Test.** `TestAnAddWithoutATTLGetsItsReceiptInWhateverOrderItIsWritten`.
