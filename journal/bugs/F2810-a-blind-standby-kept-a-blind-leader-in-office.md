# F2810: a blind standby kept a blind leader in office

**Found by** a model checking a record of the core, with processes. Release 2b0540e1 does the same.

**How it showed.** The leader and one standby lost the witnesses. The third replica reached them all and that standby, but not the leader. No statement came in 80 s.

**Cause.** A leader cannot resign to a replica that it does not hear, and no replica claimed while one in touch had a leader.

**Fix.** `followsInVain` in [`candidacy.go`](../../internal/protocol/authority/election/candidacy.go). A replica that hears a threshold, and has seen the log stand still for an interval and 2.6 s, is not held back by a standby that hears fewer.
The first fix left out the interval. A model attacking it cut one link at an interval of 5 s, and the lead moved 52 times in 45 s.

**Cost.** Such a fail-over takes an interval and some seconds. In the simulator the blind replica then goes on claiming, so the new leader renewed its ballot 15 times in 24 s. Statements went on.

**Tests.** `TestABlindStandbyDoesNotKeepABlindLeaderInOffice` and `TestOneCutLinkLeavesTheLeadAloneAtALongInterval`.
`TestBugABlindLeaderThatIsStillHeardKeepsTheLead` is expected to fail.

**Ended.** Only the witnesses say whether the log moves. See [the entry](../a-head-rests-on-no-clock.md#who-stands). The paragraphs above describe the code and the tests before that.
