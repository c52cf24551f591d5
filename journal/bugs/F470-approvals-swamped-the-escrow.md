# F470: approvals that trickled in swamped the escrow

**How it showed.** In the simulator, 1,400 approvals came over a minute to 2,000 witnesses on 24 cores. 1,338 were "not yet safe" after 10 s, the leader was 69% busy, and a tick took 3.8 s.
Anyone with an approval could also draw an escrow, with a sync at every witness, each time that they repeated it.

**Cause.** Every approval made a new escrow before the last was safe. Approvals are sorted by witness, so a few of them changed every page.

**Fix.** An escrow that only adds approvals waits until the last is safe, and for 2 ms a witness. The newest approvals go last. One that is repeated waits for no new escrow, nor does one whose handover is published.
In `checker/chores.sh` an approval makes way for the next when it is sent, and no longer when it is answered.

**Cost.** While many come, an approval takes about 5 s at 2,000 witnesses, and on the worst paths it may have to be repeated. Every 4 s each witness then fetches a few pages, and writes its whole file.

**Tests.** `TestApprovalsThatTrickleInShareEscrowsAndChangeOnlyTheLastPages`, `TestARepeatedApprovalDrawsNoEscrows`.
In the simulator, with 1,400 approvals in 35 s, all were confirmed, in 5.4 s at the median and 8.2 s at most. The slowest tick took 1.4 s, at the handover, where it takes 1.2 s with no escrow.
With a quarter of the witnesses dead and 50 to 80 approvals a second, the median was 7.4 s, and 180 answers were "not yet safe", or 788 when the leader was killed too. The handover came within 5 s of the last approval all the same, with no tick late.

**Attack.** A second reader found `hand_over` no easier: the same approvals come at least as fast as before, and each is still tried twice at most.
