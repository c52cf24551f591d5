# F196: a removal left no majority, and the log stopped

**How it showed.** In a write storm one replica of three had lost its disk, and another was removed. The log stopped until a rebuild.

**Cause.** The check that the rest can go on left out a replica whose new disk was in touch and had no vote. But its lost disk still had one, which nobody could cast.

**Fix.** That vote counts as one that is out of touch (`canSpare`).

**Cost.** Such a removal is refused until the lost disk has been struck off.

**Tests.** `TestTheLogGoesOnAfterARemovalBesideALostDisk` fails without the fix.

**With [one consensus](../one-consensus.md).** No majority is needed, so the removal succeeds, and the test holds that the log goes on.
