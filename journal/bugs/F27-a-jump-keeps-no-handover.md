# F27: a node with limits that joined after a handover never held it

**How it showed.** After ten minutes among peers that keep everything it still lacked both handovers, and a new node could not start from it.

**Cause.** A jump verified each handover and stored only the roster. The floor then rose past it, and nothing below the floor is fetched.

**Fix.** A jump stores each handover as it passes, with the hashes of the proofs that link them (`ledger/anchors.go`). Those are all that a later
proof from a handover needs, so it works among peers that prune too.

**Cost.** A few kilobytes of hashes for each jump. A folder that already lacks its handovers gets them only when its ledger is deleted, as in
`docs/disks.md`.

**Tests.** `TestBugANodeWithLimitsThatJumpsHasNoHandovers` fails without the fix, and now passes. `TestHandoversThatWereJumpedOverCanBeProved` tries
75 jumps.

**Attack.** A second reader let segments end between the steps of a jump, and found F232. Old folders are not mended, since nothing below the floor is
ever fetched, and no fix for that was tried: `TestBugAFolderThatLacksItsHandoversGetsThem` is marked as expected to fail.

**Still open.** A node with limits that joined after a handover, under an earlier release, still lacks that handover, so no new node can start from it
alone. Stop it and delete `data/ledger.*` and `data/archive/`, and nothing else.
