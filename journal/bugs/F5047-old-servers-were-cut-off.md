# F5047: the guard cut off old servers that stock resolvers accept

**Found by** a model testing Halden beside other software.

**How it showed.** Domains got SERVFAIL, outside the zone too, if their server counted an additional record that it did not send, sent an odd EDNS option or a short address beside its answer, or sent more than the question allowed.

**Cause.** The guard refused any reply that it could not read whole, and truncated one that was too large.

**Fix.** It leaves out an additional record that is missing or unreadable, and reads a failure's code whatever follows. It passes unknown and odd EDNS options on as they are, and leaves an oversized reply to the resolver.
The resolver still gets only records that the guard has read.

**Test.** `TestTheRepliesOfOldServersPass`.
