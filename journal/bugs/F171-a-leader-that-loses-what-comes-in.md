# F171: a leader that loses only incoming packets keeps the lead

**How it showed.** With 70 to 95% of the packets to the leader lost, and none of its own, up to 8.3 s passed between two statements. The other replicas were able. At 60% and at 100% it was at most 2 s.

**Cause.** Followers judge a leader by its heartbeats, which all arrive. The leader stepped down only after 1.2 s without any answer, and some answers do arrive.

**Fix.** The leader counts the answers to its heartbeats (`consensus/deaf.go`). It resigns if every majority has a follower of which 10 of 16 are missing, and an able follower says that it hears a majority without the leader well.
So it does not if all links are bad, or if it has only one follower left. One silence counts for four at most, and the count begins anew when a round trip has grown, so a path that has just become slow is no reason.

**Cost.** A flag in keepalives. At a loss of 50% it resigns now and then, though it would have been on time.

**Tests.** `TestBugALeaderThatLosesWhatComesInKeepsTheLead` failed before and passes now. With three and five replicas, 12 seeds and eight losses from 40 to 98%, at most 3.1 s passed between two statements, where one second is due.
`TestALeaderDoesNotTakeASuddenDelayForItsOwnLoss` has the first attempt, which resigned in 10 of 24 runs of `slow-replicas`.
