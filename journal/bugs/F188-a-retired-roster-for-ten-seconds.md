# F188: for 10 s after a handover, one server that is cut off still makes the retired roster pass for the one in office

**How it showed.** `by-hand stale-roster`, after the fix of F48. A witness is cut off, the roster changes, and two statements later `halden roster fetch` is given that witness and two sound replicas. It returns roster 1 (B22, D78).

**Cause.** `Client.Newest` ends early with any head that is at most 10 s old. A lead: these commands are rare, so let them always hear every server, or wait 2 s for it.

**Tests.** `review/promises/by-hand stale-roster`, which `review/findings/` has as `a-retired-roster-for-ten-seconds`.

**Still open.** Within 10 s of a handover, `halden roster fetch` can return the retired roster if its first server has missed it. Give it a replica first, or wait that long.
