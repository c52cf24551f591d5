# F293: removing the leader of two stopped the log, if a newcomer did not run yet

**How it showed.** A third replica was added to two, and the leader was removed before the newcomer had been started. Both orders succeeded, and no statement followed.

**Cause.** Since F199 a replica that is being removed votes only if it hears a majority of those that stay, and the newcomer counted. But the other replica needs that vote to take over, and only then strikes it off.

**Fix.** While it still has its vote, a majority of the *voters* that stay will do too (`mayBeOutlived`). That is what the removal was checked against.

**Cost.** A replica that is cut off in the middle of such a removal, and left running, is now like one that has not heard of it: see what is left of F199.

**Tests.** `TestTheLeaderOfTwoIsRemovedWhileANewcomerDoesNotRunYet` fails without the fix. The leader or a follower was also removed from two, three and four replicas with up to two such newcomers, and the log went on each time.

**Attack.** A second reader found that the exception can last for good, with nobody cut off (F300), and that a power cut at the wrong moment still stops the log (F301).
