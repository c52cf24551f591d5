# F58: after one pause of a slow ssh-agent, the log did not resume

**How it showed.** With an agent that takes 300 ms, one statement was published in the ten minutes after a pause of 4 s.

**Cause.** A stamp that had waited a second was asked for anew, behind all the others, and thrown away when it came. The tests' signer made any number of signatures at once, so it had no queue.

**Fix.** A replica asks for one signature at a time, so the queue is its own, and what is most needed goes next. A stamp gets its time when the signer takes it, and a signature's life begins when it is made. The tests' signer now signs one thing at a time.

**Cost.** A signer that could do two at once no longer does: with one that takes 300 ms a statement waits about 700 ms. The test that allowed under 700 now allows under 730, which still fails if the second signature waits for the round.

**Tests.** `TestBugTheLogResumesAfterASignerHasPaused` failed before and passes now. So does `TestBugTheLogResumesAfterARealAgentHasPaused`, with 28 to 33 statements in the 30 s after the pause.
