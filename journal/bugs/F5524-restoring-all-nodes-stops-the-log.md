# F5524: if all nodes are restored to ten statements before, the log stands still

**Found by** a model [following the guides](../the-rest-of-the-guides.md#why-ten-statements-stop-the-log), in 0.8.0.

**How it shows.** All nodes are restored from backups that are ten statements old, with their mirrors intact. No statement comes until [the operators act](../../docs/witness.md#in-an-outage).

**Cause.** The restores erase every copy of ten certificates, and the leader needs the first again. A witness signs nothing over eight numbers behind its highest, which its mirror remembers. That rule is one of safety.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
