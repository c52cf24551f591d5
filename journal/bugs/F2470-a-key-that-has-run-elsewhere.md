# F2470: a witness went back to its first folder, and signed twice

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In the test world, a key sat out on an empty disk, and signed there. It was then started on its first folder, which was intact and no copy, and signed a rival.

**Cause.** Only a certificate that lists the key shows that the folder is old. Catching up skips most certificates, and the newest did not list it.

**Fix.** Each witness notes the newest certificate that lists each peer, and sends it with its answer to that peer's sample ([`olddisk.go`](../../internal/protocol/witness/olddisk.go)). A liar cannot forge that. After its own restart it reads up to 3,600 certificates back, since a model testing the fix showed that it forgot them. It narrows [F36](F36-an-old-disk-signs-twice.md) too.

**Cost.** 8 bytes of memory for each peer. A start may get one more packet from each peer of its sample, and checks one more pairing.

**Test.** `TestPeersShowAWitnessThatItsKeyHasSignedElsewhere`.

**What that left.** If no certificate listed the key since it left the folder, the witness could not tell this from having been down. A sit-out after every absence of over 16 statements was built in a copy.
In `two-hundred-back-on-slow-paths`, where no disk is lost, the log then stopped for good.

**Second fix.** Before its first signature on the other disk, the key gives a threshold of its peers a [notice](../notices-of-incarnation.md), which they show to the first folder. The note of certificates now outlasts a handover too.
`TestPeersShowAWitnessThatItsKeyHasRunElsewhere` and `TestANewRosterIsToldOfTheIncarnation` fail without it. What is left is [F2622](F2622-earlier-releases-leave-no-notice.md).
