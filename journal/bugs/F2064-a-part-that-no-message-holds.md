# F2064: five large names kept every node from catching up

**Found by** a model testing the nodes' storage.

**How it showed.** A token for one domain added five names of 55 KB whose paths share 16 bits. From then on no node that had been away for
512 statements could jump, and each fetched the zone's other parts again and again. By the same bound no zone over 16 GiB could be fetched.

**Cause.** A snapshot has at most 65,536 parts and a message at most 256 KiB, and nothing bounds what falls into one part.

**Fix.** A part comes in pieces. After 64 KiB of entries the sender gives only the hashes of the subtrees that remain, and the asker asks for each
of those by its prefix, of up to 256 bits. The rule is in the transfer and not in the gate, so a log that already has such names recovers.

Halving the part that is "too large" was the other way. But that answer is a mere claim, on which liars had already stalled a jump, and names that share
40 bits would take 24 round trips. A piece proves what it leaves out. So the count of claims, its timer and the restart with more parts are gone.

**Cost.** 34 bytes in each question. A node of the earlier release still gets whole parts, and so is helped only by its upgrade.
An upgraded node needs one upgraded peer for a part of over 256 KiB.

**Tests.** `TestAJumpBringsAPartThatNoMessageHolds` and `TestAnAskerOfWholePartsGetsNoPiece` in `catchup`;
`TestPiecesOfAnyShapeAreSmallAndMakeTheSnapshot` and `TestAPieceThatHidesTooMuchIsRefused` in `snapshot`.
