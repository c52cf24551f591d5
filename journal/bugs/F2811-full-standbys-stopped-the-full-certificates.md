# F2811: standbys with full disks stopped the full certificates

**Found by** a model checking a record of the core, with processes. Release 2b0540e1 does the same.

**How it showed.** One replica was dead, and a standby's disk was full. The leader published, but gave no full certificate in 47 statements, so every client with a policy stood still. With that standby dead too, it gave them at once.

**Cause.** A full certificate waited for a second replica's disk, unless the leader was alone in its set.

**Fix.** `isUnaided` in [`authority.go`](../../internal/protocol/authority/authority.go). It does not wait either if all the replicas in touch say that their disks refuse writes.

**Cost.** Such a certificate is on one replica's disk and with the witnesses, as a lone leader's is.

**Test.** `TestFullCertificatesComeThoughTheStandbysDisksAreFull`, which then loses every replica's disk.
