# Proof that files are the newest

**The problem.** [The mark](a-mark-against-restores.md) was asked whether it showed a restore, and silence counted as a no. Six ways were found to keep it silent (F2001 to F2006), and one in which it stopped a log that had no fault (F2084).
Now a witness asks for proof, and sits out without it. The proofs are in [`trustrules.go`](../internal/protocol/witness/trustrules.go). The options that were not chosen were reasoned out, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| Whose record is it? | A file beside it, with the keys and the log | A longer header: the release before takes that for damage, so a step back of 30% would stop the log |
| Are files without a mark the originals? | They were born before the newest stamp in them, and no tool has touched them since | Always sit out: an upgrade from version 5 stops all nodes at once. Ask the mirror: version 5 has none. Birth alone: built, and it missed a restore in place |
| What if there is no time of birth? | The handle for NFS | Always sit out: a power cut of all would stop such a log. The ctime of a second file: `rsync` leaves that file alone |
| Is the mirror the newest? | Whoever leaves it takes its mark. Once a sit-out elsewhere can have ended, nearly all peers must also say that the log has not gone on | Never let it vouch: restores of 4 in 30 every 9 s then stop the log (F130). Go by time alone: a restore during an outage would make the outage last for good |
| Has an image run before? | Ask nearly all of the sample | Two thirds of it: built, and [broken](bugs/F2320-a-founders-first-backup.md). Leave a first record unmarked: each later unpacking would sign at once |
| Is a file merely ahead of its mark, as after a crash? | A new log begins at an epoch that is drawn from its file's identity, and may lead its mark by 2¹⁸. A restored one [leaps](bugs/F2473-a-later-backup-passed-for-being-ahead.md) | Carry the epoch in the export: that misses an empty disk |
| Is this the first import? | Nothing proves it. Sit out if the log has gone on | Trust the very file that the export wrote: built, but its copy may have come first. Trust a file that is fresh: a time-out would decide safety |

**What is left.**

- A snapshot of the disk: [F36](bugs/F36-an-old-disk-signs-twice.md).

Files without a mark are [no longer judged by their times](old-programs-go.md).

A key that has run elsewhere, a second import, and a run while the mirror's disk is unmounted were left too. [Notices](notices-of-incarnation.md) now meet those.

The Spin model has one rule for all of this, `mayBeOld`, and does not check these proofs.
