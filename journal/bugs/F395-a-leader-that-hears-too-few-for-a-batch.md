# F395: a leader that was cut off from a third of the witnesses kept the lead, and published no batch

**How it showed.** A tester of the core found it with real processes. With the leader cut off from 4 witnesses of 10, statements went on, but a change of 200 KB was still waiting after 95 s, and `token add` was "not yet safe". `halden status` said that all was well.

**Cause.** A batch and an order need a threshold to answer the leader itself, and a statement does not. The leader asked whether it was the trouble only while a statement waited.

**Fix** ([`fitness.go`](../../internal/protocol/authority/fitness.go)). Each replica says in its keepalives whether it has the hellos of a threshold. A leader that has not passes the lead to one that has. That counts all witnesses, and no sample, so a quarter cannot bring it about while 1,500 are able.

**Cost.** One more flag in a keepalive. A hello is remembered for 50 s, so batches and orders wait for up to a minute first.

**Tests.** `TestALeaderThatHearsTooFewWitnessesForABatchGivesWay` failed before and passes now.

**Attack.** A tester cut only the packets from the leader, so that hellos still came. A witness whose probe has no echo now asks for a welcome, and after eight in vain says that it is deaf to that replica, and does not count.
That takes up to three minutes: `TestALeaderThatTooFewWitnessesHearGivesWay`. The tester also saw the lead go straight back to a nearer replica that heard too few, which [F600](F600-a-refused-write-is-dropped-in-silence.md) has ended.
The flag makes a hello a byte longer, so the stand-in for an earlier build now cuts two bytes off, and not one.
A reader who did not write that change finds it as strict: `Keeps` and `Deaf` are the last two bytes, so the stand-in sends the same hello as before. Cutting one would have left `Keeps` in.
