# F171: a leader that loses only incoming packets keeps the lead

**How it showed.** With 70 to 95% of the packets to the leader lost, and none of its own, up to 8.3 s passed between two statements. The other replicas were able. At 60% and at 100% it was at most 2 s.

**Cause.** Followers judge a leader by its heartbeats, which all arrive. The leader steps down only after 1.2 s without any answer, and some answers do arrive.

**Tried.** Nothing yet. The leader could count the answers to its heartbeats, but it must then tell its own link from that of its only follower, and from a path that has just become slow.

**Tests.** `TestBugALeaderThatLosesWhatComesInKeepsTheLead` is expected to fail.

**Still open.** If the leading replica loses most of its incoming packets but not all, statements can take up to 8 s. Stop that replica, and another takes over.
