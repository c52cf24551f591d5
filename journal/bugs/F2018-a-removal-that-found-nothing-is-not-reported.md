# F2018: a takedown that removed nothing is confirmed without a word

**Found by** a model checking a record of clients' requests, and a model testing the clients.

**How it showed.** A change replaced a name server just before another removed the old one. The receipt had no `unmatched`, and `halden submit` exited with 0.

**Cause.** The replica looked at the earlier changes of the statement, and the client fetched the final receipt, only if a first look had found a miss.

**Fix.** A replica replays each statement once, when the first receipt needs it. The client fetches the final receipt of every change with a removal, and warns if it cannot.

**Cost.** One more request for each of the client's changes that has a removal.

**Test.** `TestARemovalFindsNothingThatTheChangeBeforeItHasReplaced`.
