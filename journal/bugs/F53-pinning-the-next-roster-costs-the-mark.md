# F53: pinning the next roster stopped a client until its mark was deleted

**How it showed.** With the `--roster` that the guide advises after a handover, the client called its state damaged.

**Cause.** The stored mark is a certificate of the earlier roster, which the client could no longer open. For the same reason a follower or a monitor could not have got from its place to the handover.

**Fix.** The store is as trusted as the pinned roster, so such a mark still binds the client to its checkpoint: the next head must be proved to extend it. Statements from before
the pinned roster are accepted by a consistency proof up to a certificate that the client does accept.

**Cost.** The state of another log with the same origin is now refused at the first request, not at the start, unless the roster is the first. A fork from such a mark is refused without
a file of evidence. `TestMarkOutlastsTheProcess` demanded the very refusal that is the bug, and now demands it for another first roster.

**Tests.** `TestBugPinningTheNextRosterCostsTheMark`, the first case, failed before and passes now. `TestAPinnedRosterKeepsTheMarkAndAFollowersPlace` shows that the mark still refuses a fork, that a follower goes on, and that forged history is refused.

**Attack.** A second reader looked for a statement that `earlier.go` would accept without being of the mark's log, by reading, and found none.
