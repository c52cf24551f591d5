# F3780: another account could move an unsigned domain of a locally signed zone

**Found by** asking of local signing what [F3701](F3701-another-account-could-give-the-guard-a-zone.md) asked of the guard. No release has it.

**How it shows.** Any account on the machine fetches the local key's proof that a domain has no DS record. While `halden resolver` is down, it listens on port 5300, and serves that proof with name servers of its own.
Unbound then gives that account's answers for the domain, and keeps its delegation. Every private log is signed locally.

**Cause.** No signature covers a delegation's NS records or glue. No guard runs on such a machine, so F3701's rule was not there.

**Tests.** `TestAnotherAccountCannotMoveADomainOfALocallySignedZone`.

**Fix.** Setup gives a locally signed zone a privileged port, from 200 on. So `halden-resolver.service` may bind such ports, as `halden-light.service` could, and loses `PrivateUsers`, with which that right would not count.
An nftables rule would have needed a unit of its own, on machines that were chosen for having no guard. Unbound cannot ask a Unix socket.
