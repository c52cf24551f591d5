# F280: one slow server held up `roster fetch`, `setup` and `doctor`

**How it showed.** On a healthy log, with one good server and one that sends 8 KB a second without end, the search for the roster in office ran into the doctor's limit of 15 s.

**Cause.** The fix of [F188](F188-a-retired-roster-for-ten-seconds.md) waited for every server, for as long as bytes came.

**Fix.** The others have 10 s after the first head. Then a fresh head will do, unless some server has shown a certified handover that this head has not passed. Nobody can forge that, and it takes a good server
only two small answers, so one that needs long for the rosters is still waited for.

**Cost.** A server that cannot show a handover in 10 s counts as one that hangs. While the best head is stale, or is itself a handover, a slow server can still make these commands time out, as it could before F188.

**Tests.** `TestASlowServerDoesNotHoldUpTheNewestHead`, the first case, failed before and passes now. `TestASlowServerThatShowsAHandoverIsWaitedFor` fails without the exception.

**Attack.** A second reader found nothing new, by reading.
