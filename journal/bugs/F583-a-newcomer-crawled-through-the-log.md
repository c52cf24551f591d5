# F583: once a log had had a handover, a joining witness replayed it from the start

**How it showed.** A tester of the operator's guides let three witnesses join a log that had been handed over once. They never jumped, and fetched 8 statements a second, or one in 4 s if those had batches. The handover that needed them waited for minutes, and on an old log would have for days.

**Cause.** A newcomer cannot check a certificate of a later roster, so it has only hints. Its own guess of each second, "one more than my head", replaced the replica's claim of a distant head.
And that claim inherited what was left of the guess's three questions, which went to witnesses that do not admit a newcomer.

**Fix.** A lower hint does not replace a higher one that is being followed up. A distant claim that comes with verified statements gets three questions of its own, of which the last goes to a replica (`catchup/catchup.go`, `replay.go`).

**Cost.** Up to three more questions for each run that has been verified. A newcomer still asks witnesses first, which takes a few seconds for each handover in the log.

**Tests.** `TestANewcomerJumpsOverHandovers` failed before and passes now. So does `TestANodeThatKeepsAskingForTheNextStatementJumps`, which also guesses as often as a replica that is being rebuilt. With real processes the handover came after 10 s, where it had taken 155 s and 282 s.
