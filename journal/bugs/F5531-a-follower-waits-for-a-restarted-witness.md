# F5531: a follower whose only server has just restarted waits for 10 s

**Found by** [the independent check](../a-late-follower.md).

**How it shows.** A witness starts while it cannot catch up. It answers its readers only after 10 s.

**Cause.** It tries for that long to catch up before it serves what it holds.

**Open, and not shown in CI.** The check shows it now and then. What the witness holds by number is certified, so to serve it at once would give no wrong answer. That was not done: a node that is catching up has to answer 503 ([the specification](../../docs/spec.md#http)), since one with an old disk must catch up before it answers, and it cannot know that its disk is not old.
