# F5022: a proposed witness never learns of new replicas

**Found by** a model testing the roster, in 0.8.0.

**How it shows.** While a newcomer is proposed, the registry replaces all its replicas. After the handover the newcomer follows the log and signs nothing. Its own status says that all is well, and `roster health` says that the leader has not heard from it.

**Cause.** The replicas introduce themselves to newcomers only while fewer than a threshold of the next roster are ready, and otherwise seek only the witnesses in office.

**Open, and not shown in CI.** No fix has been tried. The replicas could seek the unheard of the proposed roster too, and a listed witness that hears no replica should say so.

**Test.** The story `a-proposed-witness-never-learns-of-new-replicas`, by hand, since it takes nearly three minutes.
