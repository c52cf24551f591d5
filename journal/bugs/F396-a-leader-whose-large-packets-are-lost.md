# F396: a leader whose large packets were lost kept the lead, and the log stopped

**How it showed.** A tester of the core found it with real processes. With the leader's packets of over 1,200 bytes dropped, one change of 3 KB stopped the log for as long as that leader ran.

**Cause.** Heartbeats and keepalives are small, and arrived. The entry with the change did not, and all later ones waited behind it. Nothing made a leader give way because its log was not being committed.

**Fix** (`uncommitted.go`). A leader resigns if a statement has waited for 1.5 s and four round trips with no entry committed, while a majority without it are able. It then counts as unable for 5 s, or its longer log would win it the election.

**Cost.** None on a sound link. On such a link the log stands for about 2 s first.

**Tests.** `TestALeaderWhoseLargePacketsAreLostGivesWay` failed before and passes now.
