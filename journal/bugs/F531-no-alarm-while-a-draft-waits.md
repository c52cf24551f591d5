# F531: no witness raised its alarm in an outage

**How it showed.** CI's tests, after the fix of [F18](F18-an-honest-authority-stamped-two-statements.md). With too few witnesses running, those that were left did not raise `halden_witness_pending_alarm`.

**Cause.** The alarm counted from the arrival of a stamped statement. One that too few witnesses keep is now never stamped.

**Fix.** A draft of the next statement counts too (`pendingFor` in `witness/chores.go`). One that was read from disk counts from the witness's start, since the leader does not send it again.

**Cost.** None.

**Tests.** `TestTheAlarmSoundsWhileADraftGoesUnstamped` fails without either half of the fix.
