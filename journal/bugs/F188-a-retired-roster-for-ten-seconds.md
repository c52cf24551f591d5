# F188: for 10 s after a handover, one server that is cut off still makes the retired roster pass for the one in office

**How it showed.** `by-hand stale-roster`, after the fix of F48. A witness is cut off, the roster changes, and two statements later `halden roster fetch` is given that witness and two sound replicas. It returns roster 1 (B22, D78).

**Cause.** `Client.Newest` ended early with any head that was at most 10 s old. No age shows that a head has missed no handover.

**Fix.** It never ends early. It takes the highest head once every server has answered, or has failed for 2 s. So one good server in the list is enough, wherever it stands in it.

**Cost.** The commands that look for the roster in office now always wait for their slowest server: 2 s for one that refuses, and 10 s for one that hangs. One that keeps sending slowly cannot be told from
a good one on a thin link, and can hold them until they time out. They then fail, and must be run without it. Lookups and followers are not affected.

**Tests.** `TestAFreshHeadDoesNotHideAHandover` fails without the fix. The first case, `a-retired-roster-for-ten-seconds` in `review/findings/`, now passes.
