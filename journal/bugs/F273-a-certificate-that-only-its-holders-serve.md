# F273: replicas still deny a statement that only its holders serve, if those go unheard or the leader has died

**How it showed.** Two tests against the fix of [F270](F270-holders-serve-what-the-replicas-deny.md). In one, the replicas hear no witness from the moment when the holders get a certificate.
In the other, the leader dies then, and the two others cannot commit. For as long as that lasts, witnesses serve statement 5, and replicas give 4 as the head (B9, B22, D81).
With processes at 9a85e3c, `full-disks` had one such head, when most witnesses had full disks and the leader was wiped. `flood-and-drain` and `five-replicas-storm` had five between them, while replicas stalled for seconds or were cut off.

**Cause.** Holders serve a certificate as soon as they have it. In the first case it is committed, so `uncommitted` does not name it, and `mayBeServed` takes it for one that nobody holds:
a replica cannot tell holders that it does not hear from holders that are gone. In the second, no living replica knows of it.

**Tests.** `TestBugReplicasGiveAnOldHeadWhileHoldersGoUnheard` and `TestBugReplicasGiveAnOldHeadAfterTheGiverHasDied` are marked.

**Still open.** If the log stops just as witnesses have got a certificate, the replicas can give the head before it, and 404 for that statement, until the log goes on. Nothing is lost. Ask a witness too.
