# F181: changes that come all at once pass the limit on the backlog, and then shut everybody out

**How it showed.** The recorder's flood used to come from 256 senders that each waited for an answer. Sent within a third of a second instead, 2,955 of its 3,000 changes of 2 KB were taken:
6 MB, where the guide says 1.1. For the next 12 s every other change got 429, also the lab's markers of 64 bytes, so `outage+flood@40` had 23 late ticks, the worst at 13.3 s.
With the earlier flood it held, at 784 ms. Nothing was lost. This was at 28af9af, and F84 does not cover it, since the machine was not the limit.

**Cause.** `backlogFull` in `authority/inbox/busy.go` counts only the bytes that have been applied, and not those of the requests on their way. `outrun` counts those, but only once a statement has left a change
waiting. Beyond twice the limit, short changes are refused too.

**Fix.** A replica counts the requests that are on their way from it, and the leader counts what it has proposed, at the moment when the gate lets a change through. The leader also holds a long change to the plain limit, where it allowed twice that.

**Cost.** A change that one replica has let in, and the leader has no room for, ends in 503 after 4 s and not in 429.

**Tests.** `TestChangesThatComeAllAtOnceDoNotPassTheBacklogsLimit`, and `checker/promises/by-hand sudden-flood`, in which 2,820 changes waited. `checker/findings/` has it as `a-sudden-flood-passes-the-limit`.
