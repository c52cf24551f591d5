# F188: for 10 s after a handover, one server that is cut off still makes the retired roster pass for the one in office

**How it showed.** `by-hand stale-roster`, after the fix of F48. A witness is cut off, the roster changes, and two statements later `halden roster fetch` is given that witness and two sound replicas. It returns roster 1 (B22, D78).

**Cause.** `Client.Newest` ended early with any head that was at most 10 s old. No age shows that a head has missed no handover.

**Fix.** It takes the highest head once every server has answered, or has failed for 2 s, or has shown no handover in 10 s ([F280](F280-a-slow-server-holds-up-the-roster.md)). So one good server in the list is enough, wherever it stands in it.

**Tried.** Where no server shows the handover, the client hears just what it would hear from a log that has stood still since that head. A lower limit on its age would shorten the time, and cannot end it.

**Cost.** The commands that look for the roster in office now wait for their slowest server: 2 s for one that refuses, and 10 s for one that hangs. Lookups and followers are not affected.

**Tests.** `TestAFreshHeadDoesNotHideAHandover` fails without the fix. The first case, `a-retired-roster-for-ten-seconds` in `review/findings/`, now passes.
`TestBugARetiredRosterPassesIfNoServerShowsTheHandover` is marked.

**Attack.** A second reader found [F280](F280-a-slow-server-holds-up-the-roster.md) and [F281](F281-a-server-is-dropped-between-handovers.md).

**Still open.** For up to a minute after a handover, `halden roster fetch` can return the retired roster if no server in its list shows the handover within 10 s. Name a replica that is in touch, or wait a minute.
