# F5008: a revoked token's queued change was still published

**Who found it.** A model testing the brief's promises. The guide to keys had called it a limit.

**How it showed.** A change of 23 MB had passed the gate when `halden token revoke` succeeded. It was drafted and published some seconds later.

**Cause.** The token was looked at up to the gate's verdict, and never again.

**Fix.** A leader that revokes a token with a change in no draft empties its queue, and opens the gate anew. To take out only that change would publish later ones that were judged on a zone which never comes.

**Cost.** Other senders' queued changes are judged again. An open request is repeated by its replica, a second or two later. A batch whose request has ended gets 404, and is sent again. That is what a change of leader costs them too.

**Rejected.** To confirm the revocation only once the token's changes are drafted keeps the words of the promise, and lets a thief's 64 batches through.

**Test.** `TestARevokedTokensQueuedChangeIsNotPublished`.
