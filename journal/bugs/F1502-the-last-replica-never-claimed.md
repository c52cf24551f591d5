# F1502: the last replica never claimed the lead

**How it showed.** With real processes, before one consensus was released. The leader and one standby died together, and the log stood still until they were back.

**Cause.** The survivor began a hand-down, since the other standby still counted as in touch. It could never end. A minority claims only once witnesses show that the log stands still, and a replica did not ask them during a hand-down.

**Fix.** It does.

**Tests.** `last-replica` in the check of the promises was broken before, and holds now.
