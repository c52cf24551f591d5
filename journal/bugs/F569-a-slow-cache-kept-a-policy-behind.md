# F569: under a policy, a slow cache kept the resolver 10 to 22 s behind

**How it showed.** A tester of the clients put a server first that sent each statement after 1.6 s, and a head that was 8 s old. The honest replica beside it never took over.

**Cause.** A policy allowed each request 1.5 s more for the full certificate, even for an old statement, which has long had one.

**Fix** ([`follow.go`](../../client/follow.go)). That time counts from the last stamp, like the rest of what a follower allows. For an old statement the next server is asked after 250 ms.

**Cost.** A follower with a policy that is catching up asks a second server as soon as one without does.

**Tests.** `TestASlowCacheDoesNotKeepAFollowerWithAPolicyBehind` failed before and passes now. The tester's resolver stayed within 2 s.
