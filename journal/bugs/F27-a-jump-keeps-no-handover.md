# F27: a node with limits that joined after a handover never held it

**How it showed.** After ten minutes among peers that keep everything it still lacked both handovers, and a new node could not start from it.

**Cause.** A jump verified each handover and stored only the roster. The floor then rose past it, and no hole below the floor is filled.

**Fix.** A jump stores each handover as it passes, with the hashes of the proofs that link them (`ledger/anchors.go`). Those are all that a later
proof from a handover needs, so it works among peers that prune too. A folder that already lacks one, or has had it damaged, is mended: at its start and whenever its floor
has risen, a node checks for each generation that it could lead a new node through it. If not, it asks for the same anchor as a new node would, verifies it, and keeps it (`catchup/handovers.go`).

**Cost.** A few kilobytes of hashes for each jump, and some tens of reads for each generation whenever history is pruned. While nobody has a handover that it lacks, a node asks for it four times a minute. No format changes.

**Tests.** `TestBugANodeWithLimitsThatJumpsHasNoHandovers`, `TestBugAFolderThatLacksItsHandoversGetsThem` and `TestANewNodeStartsFromAMendedFolder` fail without the fix.
`TestHandoversThatWereJumpedOverCanBeProved` tries 75 jumps.

**Attack.** A second reader let segments end between the steps of a jump, and found F232. No test failed when the mending took a proof unchecked, so `TestAMendedFolderTakesNoFalseProof` was added; the code was right.
