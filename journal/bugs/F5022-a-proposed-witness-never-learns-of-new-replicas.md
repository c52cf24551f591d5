# F5022: a proposed witness never learns of new replicas

**Found by** a model testing the roster, in 0.8.0.

**How it shows.** While a newcomer is proposed, the registry replaces all its replicas. After the handover the newcomer follows the log and signs nothing. Its own status says that all is well, and `roster health` says that the leader has not heard from it.

**Cause.** The replicas introduce themselves to newcomers only while fewer than a threshold of the next roster are ready, and otherwise seek only the witnesses in office.

**Fix.** A replica also asks to be introduced while it has not heard some newcomer.

**Cost.** While a proposed newcomer is down, one packet between replicas every 10 s, and one to each other newcomer.

**Test.** `TestANewcomerIsIntroducedToAReplicaThatItDoesNotKnow`. The story is right.
