# F188: for 10 s after a handover, one server that is cut off still makes the retired roster pass for the one in office

**How it showed.** `by-hand stale-roster`, after the fix of F48. A witness is cut off, the roster changes, and two statements later `halden roster fetch` is given that witness and two sound replicas. It returns roster 1 (B22, D78).

**Cause.** `Client.Newest` ended early with any head that was at most 10 s old. No age shows that a head has missed no handover.

**Fix.** `Client.InOffice` waits for a new statement that is stamped at least 5 s after the question. Honest witnesses sign no stamp that is further ahead, and nothing below a handover that they have signed.
So that statement was signed after the question, by a roster that had not retired. If none comes within 20 s, `roster fetch` fails and `setup` says that a later roster may be in office.
`doctor` and `roster proposal` do not wait, and say "as of the last minute". Nor does `roster approve`: an approval names the roster that gives it.

The first fix stays for them, and for `--stopped`: the highest head counts once every server has answered, or has failed for 2 s, or has shown no handover in 10 s ([F280](F280-a-slow-server-holds-up-the-roster.md)).

**Cost.** `roster fetch` and `setup --server` take about 6 s, and a log that has stopped needs `--stopped` at once, and not after a minute. They fail if this machine's clock is over 14 s ahead of the stamps, and may if the log's `interval` is over 14 s.
As all freshness does, the proof rests on that clock: if it is slow, a dishonest server can hide a handover for as long, though one that is only cut off cannot. Lookups and followers are not affected.
That takes every server in the list (`TestOneHonestServerShowsAHandoverDespiteASlowClock`). No client can do better, for it then sees just what it would have seen at the time that its clock shows.

**Tests.** `TestAFreshHeadDoesNotHideAHandover`, `TestBugARetiredRosterPassesIfNoServerShowsTheHandover` and `TestOnlyAStatementSignedAfterTheQuestionShowsTheRosterInOffice` fail without the fix.
The first case is `a-retired-roster-for-ten-seconds` in `checker/findings/`.

**Attack.** A second reader of the first fix found [F280](F280-a-slow-server-holds-up-the-roster.md) and [F281](F281-a-server-is-dropped-between-handovers.md).
A second reader of this fix found that it gave up after 10 s, and so always if the stamps were 5 s old, which witnesses allow (`TestTheRosterInOfficeIsFoundWhileStampsLag`, which failed before). The limit in
`TestOnlyAStatementSignedAfterTheQuestionShowsTheRosterInOffice` rose with it, from 11 s to 21. The tests that were given live logs are as strict as before. `--stopped` in `checker/chores.sh` and in the tests' `propose` keeps their timing
as it was; the check `stale-roster` and `TestEveryKindOfRosterChangeUnderLoad` still go without it.
A third reader agrees: the 21 s only follow the new time to give up, and the test still fails if an older stamp is believed.
