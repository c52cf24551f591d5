# F1085: a monitor dated an old change by a later statement

**How it showed.** A replay gave a time up to 127 statements after the change.

**Cause.** A run of statements comes with the certificate of its last.

**Fix.** `Client.Date` fetches the statement's own, for statements that are reported. If no server has one that the client can check and that meets its policy, the later time stands, which is still one by which the change was made.

**Tests.** `TestAnOldChangeIsDatedByItsOwnCertificate`.
