# F918: a leader that had stopped showed no problem

**How it showed.** A tester restored the replicas with another ssh-agent. The leader logged that it could not open the witnesses' orders, and its status had no `problem`. The same went for all else that stops only a leader, such as a missing `--rebuild`.

**Cause.** `problem` held only the reasons for which a replica gives up the lead.

**Fix.** Whatever stops a leader is its `problem`, until 3 s after it was last met. So `halden status`, `halden doctor` and `halden_authority_fit` show it. Who leads is decided as before.

**Cost.** A problem that `--rebuild` passes over shows for 3 s.

**Tests.** `TestALeaderThatCannotOpenTheEscrowSaysSo` and `TestALeaderThatNeedsARebuildSaysSo` fail without the fix.
