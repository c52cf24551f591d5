# F5014: a cancelled closing closed the log

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** While a closing was proposed, `roster close --cancel` succeeded and left the proposal standing. The last operator approved it, and the log closed.

**Cause.** The command compared its date only with the roster in office.

**Fix.** If the proposed roster says something else about the log's end, the command withdraws it. The leader refuses that once the handover is issued. Without such a proposal, the command succeeds only after a new statement has shown which roster is in office.

**Cost.** A command that has nothing to do now waits some 5 s, and fails while the log is stopped.

**Test.** `TestCancellingAProposedClosingWithdrawsIt`.
