# F2470: a witness went back to its first folder, and signed twice

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In the test world, a key sat out on an empty disk, and signed there. It was then started on its first folder, which was intact and no copy, and signed a rival.

**Cause.** Only a certificate that lists the key shows that the folder is old. Catching up skips most certificates, and the newest did not list it.

**Fix.** Each witness notes the newest certificate that lists each peer, and sends it with its answer to that peer's sample ([`olddisk.go`](../../internal/protocol/witness/olddisk.go)). A liar cannot forge that. It narrows [F36](F36-an-old-disk-signs-twice.md) too.

**Cost.** 8 bytes of memory for each peer. A start may get one more packet from each peer of its sample, and checks one more pairing.

**Test.** `TestPeersShowAWitnessThatItsKeyHasSignedElsewhere`.

**Still open.** If no sampled peer has seen a certificate that lists the key since it left the folder, the witness cannot tell this from having been down. `TestBugAKeyThatNoCertificateShowsToHaveRunElsewhereSignsTwice` shows it.
