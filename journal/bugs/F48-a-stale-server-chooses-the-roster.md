# F48: one stale server made a retired roster pass for the one in office

**How it showed.** With one server a year behind and an honest one 250 ms away, `halden roster fetch` returned roster 2 of 3. `setup` and `approve` use the same code.

**Cause.** A head of any age won if no other had been verified a second later, and each handover takes three requests.

**Fix.** `Client.Newest` ends early only with a head that is at most 10 s old and is no handover. Any other counts only once every server has answered, or has failed for 2 s. One good server in the
list is enough, however far away. With none, a stopped log cannot be told from a stale server, and its head still counts, since operators need the roster most then.

**Cost.** While the log stands still, a server that refuses delays these commands by 2 s, and one that hangs by 10 s.

**Tests.** `TestBugAStaleServerChoosesThePresentRoster`, the first case, failed before and passes now.
