# F2711: a leader that drops a change and dies takes the later ones with it

**Found by** [a parted storm](../storms-behind-the-losses.md), seed 4001006 at d3044d57. It has not been played with processes.

**How it shows.** Changes had a 202, and the leader died. Its heir dropped one whose token was revoked, and took the rest. The heir died when its plan had reached the third replica, and its feed had not. The other two went on, and one of them had all the changes on disk. None was published. No confirmed change is lost.

**Cause.** Since [F2550](F2550-a-dropped-change-comes-back.md), a leader that drops a change says at once that only its own feed counts. That feed may be on no other disk yet. That page names a narrower case as its cost.

**Not tried.** To say so only once most replicas have stored the feed, and to draft no later change until then.

**Tests.** `TestBugALeaderThatDropsAChangeAndDiesTakesTheLaterOnesWithIt` is expected to fail. It passes if the feed arrives. The storms have no excuse for this, so a parted one may fail for it.

**Still open.** If two leaders fail in a row, and the second has dropped a waiting change, the changes behind that can be dropped too, though they had a 202. Send them again.
