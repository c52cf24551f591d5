# F2600: a leader that could not publish kept the lead while the standbys lacked the next key

**Found by** a model testing the operator's tools.

**How it showed.** A new key was proposed before the standbys had it. The leader was then cut off from the witnesses, or its agent hung. The log stood still until the leader was killed. It did so too if all agents took 600 ms, and the leader's was then emptied. Release 2b0540e1 does the same.

**Cause.** A leader gave way only to a replica that was able, and any lack, however mild, makes a replica unable.

**Fix.** `considerLastResort` in [`resign.go`](../../internal/protocol/authority/election/resign.go). If no other replica is able and a statement has waited for 2.7 s, a leader that does not sign or hear the witnesses gives way to one that does both.
One that was cut off then counts as unable until the witnesses answer it, or the lead would come straight back. A keepalive says by its signing time that a signer has given nothing for 3 s.

**Cost.** Such a fail-over takes about 3 s.

**Tests.** `TestALeaderThatCannotPublishGivesWayToOneThatLacksTheNextKey` and `TestALeaderThatCannotSignGivesWayToOneThatSignsSlowly`.
