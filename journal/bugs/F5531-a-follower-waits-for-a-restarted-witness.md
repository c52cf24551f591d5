# F5531: a follower whose only server has just restarted waits for 10 s

**Found by** [the independent check](../a-late-follower.md).

**How it shows.** A witness starts while it cannot catch up. It answers its readers only after 10 s.

**Cause.** It tries for that long to catch up before it serves what it holds.

**Open, and not shown in CI.** No fix has been tried. The check shows it now and then.
