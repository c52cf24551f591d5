# F2472: a mirror that was out of sight went on vouching

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In tests with real folders, a mirror kept its mark through an export that could not see it, as from another container, and through a boot. It could then spare a restored backup its sit-out, as in [F2001](F2001-a-stale-mirror-vouches-for-a-backup.md).

**Cause.** A mirror that could not be found was taken for one that a boot had erased.

**Fix.** The note that says where the mirror is also names the boot. An export that misses the mirror within that boot is refused. (At first it began a sit-out, and a model testing the fix stopped a log with that.) And a mirror of an earlier boot still gives back its votes, but vouches for nothing.

**Cost.** With a mirror on a second disk, files that are restored across a boot now cost a sit-out. Only Linux names its boots, so elsewhere nothing has changed.

**Tests.** `TestAnExportThatCannotSeeTheMirrorIsRefused`, `TestAMirrorOfAnEarlierBootVouchesForNothing`.

**What that left.** A witness could *run* while its mirror was unmounted, within one boot, and the mirror then vouched for a backup. A sit-out at a start that misses its mirror was built, and taken out again:
to delete the mirrors of intact witnesses would have stopped the log for good.

**Second fix.** Such a start gives the peers a [notice](../notices-of-incarnation.md), and needs no sit-out. So does a start with a mirror that lacks the last notice. A backup with a stale mirror is then shown the notice, and sits out.
If the disk is too full to note that, the start is refused. `TestARunWithoutTheMirrorOfThisBootIsANewIncarnation` and `TestAMirrorThatWasAwayForARunVouchesForNothing` fail without it.
