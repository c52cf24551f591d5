# F2474: a liar could pad evidence, and everyone kept the padding

**Found by** a model reading the code.

**How it showed.** In the test world, two stamps of 576 bytes came with a payload of 180,000. Every witness kept that form, and sent it to its peers and to every replica. One such file takes most of the reserve for a full disk.

**Cause.** The check ignores parts that a kind does not take, and the first proof of a number stays.

**Fix.** A node keeps only the parts that the kind takes and no stranger's signature (`Roster.TrimEvidence`). Padded evidence still holds, since nodes of the release before may have no other.

**Cost.** None.

**Tests.** `TestPaddingIsTakenOffEvidence`, `TestTrimmingTakesOffJustThePadding`.
