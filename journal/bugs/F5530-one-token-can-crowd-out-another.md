# F5530: one token can crowd out another

**Found by** [the independent check](../the-check-of-fewer-mechanisms.md), and by a model reading [the gate's pace](../the-gates-pace.md).

**How it shows.** On two starved cores, beside a token that sends 2,300 changes a second, only half of the main token's changes got in within 5 s. By the code, a token that sends almost only bad changes can also get another's changes a 429.

**Cause.** There were two. Tokens took turns only for the background, so a quick change waited behind all that any token had sent before it. And a replica had one pace for all tokens, in which refusals that were not yet final passed for a slow gate.

**Fix.** [Tokens take turns throughout the gate, and each has its own pace](../each-token-has-its-own-pace.md).

**Cost.** Changes of different tokens that wait at the gate together are no longer judged in the order of their arrival, which was never promised. A token that sends over 250 bad changes a second gets 429 for some.

**Tests.** `TestAChangeDoesNotWaitBehindAnotherTokensFlood` and `TestOneTokensBadChangesGetAnothersNo429`.
