# F2045: a server that cut runs short held a follower back

**Found by** a model testing the clients.

**How it showed.** One server answered each request for a run with one statement. A follower that was 40 behind was 36 behind after 40 s, though its honest server needed only 4 s.

**Cause.** The short run won after a second, and the long one was cancelled while it came.

**Fix.** A short run wins only when no other server is still sending, and its own server is asked again meanwhile: [the rule](../the-slowest-server-is-heard-out.md).

**Cost.** If the only server that answers stays short, one that hangs delays that run by 10 s.

**Tests.** `TestAShortRunDoesNotEndALongOneThatIsComing`, which failed before.
