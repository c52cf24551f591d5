# F5008: a revoked token's queued change was still published

**Who found it.** A model testing the brief's promises. The guide to keys had called it a limit.

**How it showed.** A change of 23 MB had passed the gate when `halden token revoke` succeeded. It was drafted and published some seconds later.

**Cause.** The token was looked at up to the gate's verdict, and never again.

**Fix.** A leader that revokes a token with a change in no draft gives up the lead, and its queue ends with that. To take out only that change would publish later ones that were judged on a zone which never comes.

**Cost.** Such a revocation is a change of leader: a hand-down, or a new claim if there is no standby. It is confirmed a second or two later, and other senders repeat their queued changes.

**Tried.** The leader emptied its queue and went on. The storms showed that this breaks the promise that a queued change keeps its place under its leader, and standbys went on calling the dropped changes queued.

**Rejected.** To confirm the revocation only once the token's changes are drafted keeps the words of the promise, and lets a thief's 64 batches through.

**Test.** `TestARevokedTokensQueuedChangeIsNotPublished`.
