# F5002: a request was read long after it was closed

**Who found it.** A model testing the limits.

**How it showed.** Twenty small changes waited behind their token's upload, and their sender hung up. When the upload ended, eleven were published over later changes that had been confirmed.

**Cause.** The wait for room had no end, and came before the body was read. Go's server notices a closed connection only some time after the body, so the change raced that. A request before a paused replica did the same.

**Fix.** The replica asks the kernel whether the connection is closed, each time that it sends the change to the leader, and a leader once more before it queues one of its own. Orders are checked once. The wait for room ends after 3 s, with 429.

**Cost.** Two system calls for a change.

**Tests.** `TestARequestThatWasClosedBeforeItWasReadChangesNothing`.
