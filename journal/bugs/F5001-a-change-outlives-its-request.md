# F5001: a change outlived its request, and undid a later one

**Who found it.** Two models, one testing the writers' API and one the limits.

**How it showed.** A sender hung up on a batch, got 404 for its key, and had a correction confirmed. The batch was published afterwards, and the name went back to its old server.

**Cause.** The end of a request was known only to the replica's inbox. The leader's gate kept the change, and no question looked there.

**Fix.** The gate takes a change only while a request for it is open: see package `senders`. A replica tells the leader when a request ends (`Ended`). A request also counts as ended when its replica restarts or stops repeating it,
and nothing is taken for a replica that has fallen silent. Before a 404 a replica asks the leader about that key (`Order.ID`), and says 503 if the change waits at the gate.

A long examination could now end between two requests every time. So its result waits up to a minute for a repeat, unless another change needs the gate.

**Cost.** A 404 at a standby takes one more round trip to the leader. A change whose request has got 503 before it was queued is published only if it is sent again, as the specification always asked.
A leader of 0.8.0 ignores both additions, so the bug lasts until the leader is upgraded.

The word of the end was sent once, so one lost packet left the change open for 5 s. It is now sent nine times in six seconds.

**Open, and not shown in CI.** The gate may take the change until one of those arrives. Its key gets 503 meanwhile. [No fix can close that window](F5300-a-closed-request-is-held-up.md).

**Rejected.** Taking a change only on a fresh copy after its examination needs no new message, but costs each change to a signed zone a round trip at the gate.

**Tests.** `TestAChangeWhoseSenderHasGoneUndoesNothing`, `TestAChangeUndoesNothingThoughTheWordOfItsEndIsLostForASecond`, `TestAChangeAtTheGateIsDeniedNowhere`, `TestARepeatGetsTheVerdictThatItsFirstCopyMissed` and `TestACorrectionUnderTheSameKeyDoesNotReviveTheMistake`.
