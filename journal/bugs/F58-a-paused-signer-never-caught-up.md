# F58: after one pause of a slow ssh-agent, the log did not resume

**How it showed.** With an agent that takes 300 ms, one statement was published in the ten minutes after a pause of 4 s.

**Cause.** A stamp that had waited a second was asked for anew, behind all the others, and thrown away when it came. The tests' signer made any number of signatures at once, so it had no queue.

**Fix.** A replica asks for one signature at a time, so the queue is its own, and what is most needed goes next. A stamp gets its time when the signer takes it, and a signature's life begins when it is made. The tests' signer now signs one thing at a time.

**Cost.** A signer that could do two at once no longer does: with one that takes 300 ms a statement waits about 700 ms. The old test allowed under 700 ms from the tick, which only a signer that does two at once can meet. It now allows under 700 from the commit, and under 30 for that, in each of four statements.

**Tests.** `TestBugTheLogResumesAfterASignerHasPaused` failed before and passes now. So does `TestBugTheLogResumesAfterARealAgentHasPaused`, with 28 to 33 statements in the 30 s after the pause.

**Attack.** A second reader made the limit of 730 ms two tight ones, and saw the test fail at 880 ms when the checkpoint is not signed during the round. A request to a real agent has a deadline, so one that hangs does not block the signer for good.
