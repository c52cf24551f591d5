# F5384: a signature that had not yet begun was not reported

**Found by** a model testing the fixes for owners.

**How it shows.** A DS record's only signature is replaced by one that begins later, and validators fail until then. A monitor that reads the statement afterwards says nothing.

**Cause.** To save a request, the fix of [F5065](F5065-a-false-signature-raised-no-alert.md) first tried the time of the certificate that came along, which may be a later statement's.

**Fix.** Signatures are judged at their statement's own time. A monitor that catches up makes one more request for each statement that changes a watched signature.

**Tests.** `TestASignatureIsJudgedAtItsStatementsTime`.
