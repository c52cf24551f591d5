# F48: one stale server made a retired roster pass for the one in office

**How it showed.** With one server a year behind and an honest one 250 ms away, `halden roster fetch` returned roster 2 of 3. `setup` and `approve` use the same code.

**Cause.** A head of any age won if no other had been verified a second later, and each handover takes three requests.

**Fix.** `Client.Newest` ends early only with a head that is at most 10 s old and is no handover. Any other counts only once every server has answered, or has failed for 2 s. One good server in the
list is enough, however far away. With none, a stopped log cannot be told from a stale server, so a head that is over a minute old shows no roster to be in office.
Since [F188](F188-a-retired-roster-for-ten-seconds.md), not even a young head ends it early, and `roster fetch` waits for a new one.

**Cost.** While the log stands still, a server that refuses delays these commands by 2 s, and one that hangs by 10 s. After a minute, `roster fetch`, `proposal` and `approve` need `--stopped`, as in a rebuild.

**Tests.** `TestBugAStaleServerChoosesThePresentRoster`, the first case, failed before and passes now.

**Attack.** With the good servers down, or none in the list, a head of a year ago still named the roster in office. Now the commands fail unless the operator says that the log has stopped, and `setup` and
`doctor` say that a later roster may be in office (`TestAnOldHeadNamesNoRosterUnlessTheLogIsSaidToHaveStopped`).
