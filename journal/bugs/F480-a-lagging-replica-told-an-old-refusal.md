# F480: a replica that lagged refused a request that another published

**How it showed.** A change was refused. A follower then heard all but the replicated log, and went on serving. After 70 s the change was sent again: the follower said that it never would be published, and the leader published it.

**Cause.** A refusal is told for 40 s by the ticks in the replica's own state (F191), and while that state has it (F431). In a state that stands still it never grows old. The same held for the 2 s lease of a replica that is cut off.

**Fix.** A refusal is told only by a replica that has applied all that was committed when the request came (`hasAllBefore` in `authority/refusals.go`). It finds that out as it does for an order, with one entry for all the requests that wait.

**Cost.** One more entry in the replicated log for a refusal, and at most one at a time for each replica. A new refusal waits for the next statement meanwhile. A repeat waits for one commit, or for the next statement if an earlier change waits at that replica.

**Tests.** `TestAReplicaThatLagsTellsNoRefusalThatOthersHaveLetGo` fails without the fix. The case of the lease was not staged: replicas that were restarted within it did not catch up in time.
