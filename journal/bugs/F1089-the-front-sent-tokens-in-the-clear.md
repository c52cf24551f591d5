# F1089: the shipped front sent tokens to the replicas in the clear

**How it showed.** A comment in the file said so.

**Cause.** It proxied to the plain port.

**Fix.** It proxies to the `[https]` port, and verifies the certificate.

**Tests.** `TestTheFrontGivesATokenOnlyToAReplicaThatProvesItsName`.
