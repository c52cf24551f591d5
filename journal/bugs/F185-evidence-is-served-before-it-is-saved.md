# F185: evidence that a witness has served is gone if it crashes within a moment

**How it showed.** `by-hand evidence` at 23c2025. All ten witnesses served evidence, and `halden verify` took it. They were killed half a second later, and the one that was started again had none (B30). The same check had held at 28af9af, which has the same code.

**Cause.** A witness served new evidence from memory, and wrote it only at the next turn of gossip. A replica wrote it at once, but served it during the write.

**Fix.** Both write and sync evidence before they serve it, and a witness also before it passes it on or drops older evidence for it. For a full disk, each node takes 320 KiB beforehand, the file `reserve`.
Evidence that gets no file of its own is written there, in place (`disk/reserve.go`). If the disk refuses that too, the evidence is served all the same, since then only others can keep it, and the write is tried again with the chores.

**Cost.** A witness waits for its disk when it finds evidence, and no longer between rounds. That happens only once the authority has cheated. 320 KiB on every node; version 5 ignores that file.

**Tests.** `TestEvidenceIsSavedBeforeItIsServed` (a witness), `TestEvidenceIsCheckedAndKept` (a replica) and `TestEvidenceOutlastsACrashOnAFullDisk` (both) fail without the fix. `TestEvidenceThatTheDiskRefusesIsServedAndSavedLater` holds the exception,
and `TestBugEvidenceThatTheDiskRefusesIsLostInACrash` is marked as expected to fail. The first case, `evidence-is-served-before-it-is-saved` in `checker/findings/`, now passes.

**Attack.** A second reader made the exception a marked test, and found [F282](F282-evidence-found-at-a-start-is-not-synced.md). Another saw both tests of the reserve fail without its sync, and checked the proof below.
It holds for a disk that takes no write.

**Two more cases.** On a full btrfs the reserve took no write, since each needs a new block. A new reserve is now marked to be written in place (`chattr +C`), and then took 700 bytes and 200 KB on a full one.
And a witness whose disk takes no write at all puts evidence into its mirror, which outlasts the process though not the machine. It goes to the disk from there at the next start.
`TestTheReserveTakesARecordOnAFullDiskThatCopiesOnWrite` and `TestEvidenceThatTheDiskRefusesOutlastsTheProcess` fail without those. ZFS has no such mark, and was not tried. No release made a reserve without it: 8fbd0fd made none.

**A replica's mirror.** A replica had none, so a restart of its process was enough. It now uses one as a witness does, and its unit names the folder. The replica's `TestEvidenceThatTheDiskRefusesOutlastsTheProcess` fails without that.

**No fix is possible for the rest.** Take two runs, in one of which the authority cheats. If no disk of a node that hears of it takes a write before its machine goes down, all folders are the same in both runs, and so is all that the nodes then do.
In the honest run they must serve no evidence, so they serve none in the other. The same holds for evidence that is larger than all the room there is. To hold it back until it is on a disk would pass the marked test, but lose it just the same, and keep it from the one reader who could save it.

A full disk that takes no write into the reserve is such a disk. On btrfs a snapshot holds on to the reserve's blocks, so to delete it would free none. On ZFS without snapshots, a file of random bytes that is deleted in need might make room; that could not be shown. On zfs-fuse 0.7, a full dataset took 700 bytes and 200 KB into the reserve without it. OpenZFS, which may refuse them, was not tried.

**A further attempt.** Holding evidence back until a disk has it was built in a copy. The marked test then passes, and `TestEvidenceThatTheDiskRefusesIsServedAndSavedLater` fails: a witness that knows of a lie says that it knows of none. It was not kept.
A witness now also writes such evidence whole into its log, which may be on another disk or machine (`TestOnlyEvidenceThatTheDiskRefusesGoesIntoTheLog`).

[Notices](../notices-of-incarnation.md) do not bear on this, since the files are not old, but were never written. No other attempt is known.

**A limit.** What is left is L12 of [the threat model](../../docs/threat-model.md#what-is-not-promised).
