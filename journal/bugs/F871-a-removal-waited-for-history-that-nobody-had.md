# F871: a removal waited for history that nobody had

**How it showed.** A reader suspected it after [F780](F780-a-replica-with-a-limit-gave-up-the-last-hour.md), and a test showed it. All nodes had pruned, and a replica joined that would keep more. It lacked the rest for good, so `replica remove` told the operator to wait for ever. After a rebuild from witnesses that had pruned, no replica could be removed at all.

**Cause.** A replica said how many statements it lacked, but not which. So any hole counted as one that the leaving replica might fill.

**Fix** ([`extent.go`](../../internal/store/ledger/extent.go)). For its statements and for its certificates, a replica says up to where it has none, and after where it has all. Holes below all that the leaving one has do not count.
The first bound comes from the index, since the list of holes may take in what is there.

**Cost.** Four more numbers in a keepalive, which an earlier build ignores. Any hole of such a build still counts. So does one above the oldest statement of the leaving replica, even if that lacks it too: the refusal names `--force`.

**Tests.** `TestARemovalDoesNotWaitForWhatTheLeavingReplicaHasPruned` and `TestARemovalDoesNotWaitForWhatAllLackAfterARebuild` fail without the fix. `TestTheExtentTakesInAllThatIsHeld` holds the bounds.
