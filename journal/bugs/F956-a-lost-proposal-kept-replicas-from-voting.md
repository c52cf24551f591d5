# F956: a proposal whose file was lost kept every new disk from voting

**How it showed.** A tester of the core wiped all replicas while the witnesses had the escrow of an unconfirmed proposal, and not yet its file. After the rebuild, a replica that lost its disk never voted again, and nothing named the cause (B23).

**Cause.** A replica gets its vote once it has all that the state names. Nobody had that file.

**Fix.** After 30 s, a proposed roster that every replica in touch lacks keeps none from voting, and their status says to propose it again or withdraw it ([`blobs.go`](../../internal/protocol/authority/blobs.go)). It is not withdrawn by itself, since a confirmed one whose keepers are away looks the same.

**Cost.** None.

**Tests.** `TestAProposalWhoseFileIsLostKeepsNoReplicaOutOfTheSet` failed before.
