# F700: a withdrawal succeeded, although the roster had taken office meanwhile

**How it showed.** A tester of the promises ran `halden roster withdraw` against a replica that was paused or cut off for 5 s. The last approval reached another, and the roster took office.
The command then exited with 0, exactly as if it had prevented that (B29, D80).

**Cause.** A withdrawal names no roster, and each attempt went by the one in office at that time. The retry found nothing proposed, which is what it wanted.

**Fix.** For 600 statements after a handover, a withdrawal with nothing to withdraw gets 409, unless the replica has seen a proposal since (`justHandedOver` in `authority/handover.go`). That also tells an operator who was simply too late.
A first version missed a replica whose ledger had the handover before its replicated log did; the tester's script showed that.

**Cost.** In that time, a replica that has restarted may give the 409 to a repeated withdrawal of a later proposal. What it says of the roster in office is true then too.

**Tests.** `TestAWithdrawalThatTheHandoverOvertookFails` failed before and passes now, and so does the tester's case.
