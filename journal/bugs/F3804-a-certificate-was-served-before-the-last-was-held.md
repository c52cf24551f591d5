# F3804: a certificate was served before the last one was held

**Found by** `halden-lab simulate --seed 38100446 --with fail_over`. No release has it.

**How it shows.** Certificate N is served from the replicas' disks, and one witness has N and N + 1. The leader dies. A replica takes N + 1 from that witness, has it held, and serves it.
If the replicas then lose their disks, N may have no certificate of its own. No statement is lost, since N + 1 proves both.

**Cause.** A leader sends the certificates that are not held along with the next. A replica that took one from a witness sent only that one.

**Tests.** `TestAReplicaHasTheCertificateBeforeALiarsHeldToo`.

**Fix.** It sends the certificate before as well, if its ledger has that.
