# F2624: a witness that could not write its audit log passed for able

**Found by** a model testing the operator's tools.

**How it showed.** The witness signed nothing. Yet in a quarter of 40 looks its metric, its doctor and the leader's margin counted it as able.

**Cause.** Each second it tried its disk again, and took a saved record for the end of any trouble.

**Fix.** It also tries the line that the audit log refused, and is able only once that is written.

**Cost.** After such a fault the audit log may have one line for a piece that was withheld. The record binds the witness to that statement all the same.

**Test.** `TestAWitnessIsUnableForAsLongAsItsAuditLogFails`.
