# F5463: a signature expires unreported

**Found by** a model fixing [F5065](F5065-a-false-signature-raised-no-alert.md).

**How it shows.** A registry stops renewing the signature of one domain's DS records, or gives it one that lasts a minute. Validators then refuse the domain, and no monitor raises an alert.

**Cause.** A monitor judges signatures only when a statement edits them or the apex's keys. An expiry is no edit.

**Still open,** and untried. The monitor could keep the earliest expiry of all that it watches, and look again when the log passes that time.

**Test.** `TestBugASignatureExpiresUnreported` is expected to fail.
