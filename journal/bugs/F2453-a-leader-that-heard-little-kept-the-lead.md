# F2453: a leader that heard little kept the lead

**Found by** the check of the promises, in `deaf-leader`, and by a model reviewing the design.

**How it showed.** Four in five packets to the leader were lost. It often led for over 3 s, and twice for 30.

**Cause.** A beat counted as answered if any message echoed it, and in a busy zone a standby sends many for each beat. A dead standby kept its clean count, and so stood for the leader's best link.
And with four keepalives lost in a row, the leader knew of nobody to give way to. Only real processes showed that: without its fix, 3 rounds of 9 still took too long.

**Fix.** Only a beat's own answer counts, and only standbys that have answered one of the last 16. A standby that answers beats is a successor.

**Test.** `TestALeaderThatHearsLittleGivesWay`. Its slowest of 40 runs took 3.6 s, and now takes 2.2.

**Open, and not shown in CI.** A model that judged the checks played 400 seeds of that story at ec06fc22: the median was 1.4 s, the p99 2.5, and one took 3.3. With processes on full cores, one round of ten took 3.5 s, where 2b0540e1 had two of nine over 14.
Probably the count of lost answers moves only when an answer gets through. That was read, and not traced.

Another 400 seeds after 0.9.0 had none over 2.7 s: the worst was 1.5 s in a busy zone, and 2.7 with a standby down. Nothing was changed for it, and real processes were not played again.
