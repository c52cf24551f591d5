# F2343: a confirmed repeat outranks a later revocation that is only in effect

**Found by** a model attacking the fix of [F2009](F2009-a-failed-order-undid-a-later-one.md), which brought it in.

**How it shows.** Two replicas are cut off from the third and from the witnesses. `token add` is repeated at the third, and confirmed. The token is then revoked at the two, which say "in effect, but not yet safe". Once the cut is mended, the token works.

**Cause.** The repeat gave the token a new nonce, and the revocation struck the old one.

**Weighed.** Give the two orders the other way round, and it is F2009. No message crosses the cut, so only clocks can tell the stories apart, and without them one order must win in both.
The confirmed one does, since the other's operator is told to repeat the command until it succeeds. To go by clocks needs a time in each token, which changes the format of the orders, and a wrong clock would then undo a confirmed order.
To say "in effect" only if every replica follows would withhold that answer in any outage with one replica down.

**Tried, and taken out** (0ccc5c14 has it). Nonces became dates, which needs no new format, and a revocation also struck any older token of its name. That passed this bug's test.
Within half an hour a tester had lost confirmed tokens to it in two ways: a late copy of a revocation was dated by its arrival, and two replicas shared a fast clock. That is worse than this bug.
To confirm a repeat only with most of the replicas needs no clock, but a lone replica could then take no approval.

**Tests.** `TestALateCopyOfARevocationDoesNotHitTheNextToken` holds the first of those. `TestBugARepeatBeyondACutUndoesALaterRevocationThatIsInEffect` is expected to fail.

**Still open.** A revocation or withdrawal that is "in effect, but not yet safe" is lost if a replica beyond a cut has meanwhile confirmed that token or proposal again, or an approval of it. Repeat the command until it succeeds.
