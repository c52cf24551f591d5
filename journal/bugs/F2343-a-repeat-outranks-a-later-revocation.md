# F2343: a confirmed repeat outranks a later revocation that is only in effect

**Found by** a model attacking the fix of [F2009](F2009-a-failed-order-undid-a-later-one.md), which brought it in.

**How it shows.** Two replicas are cut off from the third and from the witnesses. `token add` is repeated at the third, and confirmed. The token is then revoked at the two, which say "in effect, but not yet safe". Once the cut is mended, the token works.

**Cause.** The repeat gave the token a new nonce, and the revocation struck the old one.

Give the two orders the other way round, and it is F2009. No message crosses the cut, so only clocks can tell the stories apart. Without them, one side must withhold its answer.

**Fix.** A leader calls a revocation or a withdrawal "in effect" only if no rival had begun when it came: every listed replica has followed since, or a check has passed. So that answer is always true.
Otherwise most replicas obey the order all the same, the answer is a plain 503 that says so, and what a rival has confirmed wins.

**Cost.** In an outage of the witnesses with a replica out of touch, `token revoke` and `roster withdraw` fail after their time-out, and not at once.

**Tried.** The other side can withhold its answer: a leader without half of the replicas confirms no repeat and no approval ([the patch](../no-repeat-by-a-minority.patch)). The revocation then holds.
But a `token add` that was under way when two replicas were cut off could never succeed at the third, and one replica is promised to be enough.

**Tried, and taken out** (0ccc5c14 has it). Nonces became dates, which needs no new format, and a revocation also struck any older token of its name. That passed this bug's test.
Within half an hour a tester had lost confirmed tokens to it in two ways: a late copy of a revocation was dated by its arrival, and two replicas shared a fast clock. That is worse than this bug.

**Tests.** `TestNothingIsCalledInEffectThatAReplicaBeyondACutHasOutranked` fails without the fix. `TestALateCopyOfARevocationDoesNotHitTheNextToken` holds a story that broke the first attempt.
