# F18: an honest authority stamped two statements at one number

**How it showed.** After a rebuild, or with one old disk and one replica down, the new leader missed a pending statement whose signers were slow or silent. With a quarter lying, the log then stopped for good.

**Cause.** A statement was stamped as soon as a majority of the replicas had it. One old disk could make them forget it, and a statement whose signers are all silent looks just like none.

**Fix,** for any one disk and for a sole replica. No stamp leaves until every later leader is sure to find its statement ([`lodge.go`](../../internal/protocol/authority/lodge.go)). Either one replica more than a majority has it, or it is lodged:
263 of 400 witnesses have synced it as a draft, with its payload, so any 1,400 answers to an inquiry include an honest one that knows it.

- A draft is signed, so liars cannot make one up, but not as a stamp, so it is never evidence. One that a threshold do not have was never stamped, and is ignored, so liars cannot stall an inquiry with it.
- Witnesses say the highest term whose inquiry they have answered. A deposed leader thus learns that its draft came too late.
- Of two drafts at one number, the later leader's counts. Where a stray draft may lie, every statement is lodged ([`contest.go`](../../internal/protocol/authority/contest.go)).

The inquiry also still waits 1.5 s for the witnesses beyond the threshold, and a minute in a rebuild.

**Tried.** To lodge every statement closes the rest, and takes two lines in `lodge.go`. That was built, and measured in the simulator with 2,000 witnesses. An ordinary wait rose from 340 ms to about 500.
In `swallowers-and-a-sudden-edge` a tick took 3.2 s, and in `failover-late-in-the-worst-round` four of nine were late, the worst at 4.5 s. Both are on time without it.
So it was left out. Nor can lodging ride on the round before: a tick's statement must hold a change that was sent half a second earlier, so to fix it a tick ahead adds a second to every wait.

A first form committed one more entry after each lodging, in place of the witnesses' word on terms, and lodged only what was committed. With a slow leader and a replica away, every tick then took 3.5 s. It now takes 2.3, and took 2.1 before.

**Cost.** A stamp waits for the third replica, which is 3 ms in `steady`. With a replica away or slow, with a sole one, and for 8 statements after a restart of the whole authority, a statement takes about 200 ms longer, the leader sends 400 to 1,200 more packets, and a fifth of the
witnesses sync once more. In the worst round that is [too long](F330-lodging-in-the-worst-round.md). Two new messages, a field in two others, and two files at each witness.

**Tests.** `TestBugAStatementWhoseSignersAreAllSilentIsContradicted` and `by-hand rollback-pending` failed before and pass now. `lodge_test.go`, in `authority` and in `witness`, has a test for each rule above, which fails without it. The write storms excuse a second stamp
only once several disks have been harmed at a time. `TestBugARebuildFindsAStatementWhoseSignersAreSilent` is expected to fail.

**Attack.** A second reader found that a forgotten draft could publish a refused change ([F440](F440-a-forgotten-draft-held-a-refused-change.md)), and that a wrong clock brought this bug back ([F441](F441-ballots-rested-on-the-leaders-clock.md)). Both are fixed.
A quarter with false answers, or with old, rival and withheld drafts, delayed no lodging and misled no inquiry (`liars_lodge_test.go`, `attack --sole`). A deposed leader is stopped even if its election is forgotten. A witness that is moved leaves its drafts behind, and so counts as one that has lost them.
`TestALeaderDoesNotWaitForItsOwnDisk` had been loosened. It has its 400 ms again, with five replicas, where it need not lodge; with three, a slow disk may cost the leader no more than it costs a follower.
`TestBugALiarThatKeepsAStatementsChangesCannotStopTheLog` now meets only a draft, and the withheld stamp is left to `TestTheLogGoesOnWithoutAStatementThatNobodyGives`, which fails if the wait is cut short or never ends. The other changed tests are as strict, or stricter.

**Still open.** If all three replicas lose or roll back their disks, or two do while the third is down, and every witness that had seen a pending statement is out of reach (for 1.5 s, or a minute in a rebuild), the authority stamps a second statement at that number: no client is misled, but witnesses hold evidence against it, and the log can stop. Do not restore several replicas at once, and get the witnesses back before a rebuild.
