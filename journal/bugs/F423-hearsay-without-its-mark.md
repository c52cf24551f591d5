# F423: a liar's certificate went into a ledger whose folder was not marked

**How it showed.** In a test against the fix of [F57](F57-a-statement-was-forgotten-before-its-certificate-was-safe.md), with a disk that has no room for a new file, while the ledger's can grow.

**Cause.** A leader in doubt ignored a failure to write the file `hearsay`. After a restart, nothing would have kept it from serving a certificate that no honest witness holds.

**Fix.** It takes nothing from the witnesses until the file is written. It tries once a second, and meanwhile offers the lead to another.

**Cost.** None with a sound disk.

**Tests.** `TestALiarsCertificateInALedgerIsNotServedAfterARestart` fails without the fix.

**Since one consensus** there is no such file: a replica that starts vouches for no head, until holders or another replica do. The test now restarts replicas whose ledgers have the liar's certificate.
