# F18: an honest authority stamped two statements at one number

**How it showed.** After a rebuild, or with one old disk and one replica down, the new leader missed a pending statement whose signers were slow or silent. With a quarter lying, the log then stopped for good.

**Cause.** A statement was stamped as soon as a majority of the replicas had it. One old disk could make them forget it, and a statement whose signers are all silent looks just like none.

**Fix.** No stamp leaves until every later leader is sure to find its statement (`lodge.go`). Every statement is lodged:
263 of 400 witnesses have synced it as a draft, with its payload, so any 1,400 answers to an inquiry include an honest one that knows it.

- A draft is signed, so liars cannot make one up, but not as a stamp, so it is never evidence. In a roster of up to 400, one that a threshold do not have was never stamped, and is ignored. In a larger one [that shows nothing](F460-a-draft-that-only-a-panel-keeps.md).
- Witnesses say the highest term whose inquiry they have answered. A deposed leader thus learns that its draft came too late.
- Of two drafts at one number, the later leader's counts (`contest.go`).

The inquiry also still waits 1.5 s for the witnesses beyond the threshold, and a minute in a rebuild.

**Tried.** At first a statement was not lodged if one replica more than a majority had it. That left the bug wherever several disks went at once. To lodge all of them at the tick raised an ordinary wait from 340 ms to about 500, and made the worst round late.
So a statement is now made [before its tick](F330-lodging-in-the-worst-round.md).

A first form committed one more entry after each lodging, in place of the witnesses' word on terms, and lodged only what was committed. With a slow leader and a replica away, every tick then took 3.5 s. It now takes 2.3, and took 2.1 before.

**Cost.** For each statement the leader sends 400 to 1,200 more packets, signs once more and commits one more entry, and a fifth of the witnesses sync once more. So a key in an ssh-agent must sign within about 300 ms.
The cost in time is in [F330](F330-lodging-in-the-worst-round.md). If the power fails between a lodging and its commit, the next leader takes the draft over and drops the changes that were waiting. None of those was confirmed, and their senders send them again.
With 2,000 processes on a quiet machine of 32 cores, three runs of `five-relays` had a median wait of 454 to 457 ms, against 410 to 422 at 8fbd0fd, and no late tick. The busiest replica took about 160 ms of CPU a statement instead of 95,
and sent 1,470 KiB instead of 770. That includes the deposits of full certificates, which came after 1,510 ms instead of 1,285. [F550](F550-less-room-on-a-crowded-machine.md) has what it costs on a crowded machine.
Two new messages, a field in two others, and two files at each witness.

**Tests.** `TestBugAStatementWhoseSignersAreAllSilentIsContradicted` and `by-hand rollback-pending` failed before and pass now. `lodge_test.go`, in `authority` and in `witness`, has a test for each rule above, which fails without it. The write storms excuse no second stamp.
`TestBugARebuildFindsAStatementWhoseSignersAreSilent` wipes all three replicas.

**Attack.** A second reader found that a forgotten draft could publish a refused change ([F440](F440-a-forgotten-draft-held-a-refused-change.md)), and that a wrong clock brought this bug back ([F441](F441-ballots-rested-on-the-leaders-clock.md)). Both are fixed.
A quarter with false answers, or with old, rival and withheld drafts, delayed no lodging and misled no inquiry (`liars_lodge_test.go`, `attack --sole`). A deposed leader is stopped even if its election is forgotten. A witness that is moved leaves its drafts behind, and so counts as one that has lost them.
`TestALeaderDoesNotWaitForItsOwnDisk` had been loosened. It has its 400 ms again, with three replicas and with five.
`TestBugALiarThatKeepsAStatementsChangesCannotStopTheLog` now meets only a draft, and the withheld stamp is left to `TestTheLogGoesOnWithoutAStatementThatNobodyGives`, which fails if the wait is cut short or never ends. The other changed tests are as strict, or stricter.
A third reader found that once every statement was lodged, `TestTheLogGoesOnWithoutAStatementThatNobodyGives` and the four tests that call `pendStatements` passed with nothing stamped; they have their stamps again, and fail without any.
`TestASlowSignerSignsTheCheckpointDuringTheRound` allows 300 ms more, which is a looser limit and a cost of the third signature: with a signer of 300 ms a statement takes about 950, where 730 was the limit.
The changes to the write storms and to the liars' inquiry are stricter, or as strict.
