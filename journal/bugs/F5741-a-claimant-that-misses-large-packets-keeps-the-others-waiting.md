# F5741: a claimant that misses the witnesses' large packets keeps the other replicas waiting

**Found by** a model testing [F5085](F5085-a-leader-whose-large-packets-are-lost-keeps-the-lead.md)'s fix. Release 0.8.0 has it too.

**How it shows.** The path from the witnesses to one replica loses packets of over 1,000 bytes. All replicas restart while a statement with a few changes is unfinished. There is then no leader, and no status names a problem.
Once that replica is stopped, the log goes on within a second. It showed in four runs of four, and the control is right.

**Cause,** by reading. The answers to its claim carry the unfinished statement, so they are lost, and the claim never ends. Its polls are small and get through. The others do not stand while a replica that is in touch claims, and only a leader's headway is judged.

**Open, and not shown in CI.** No fix has been tried. The rule to change is that a claim is waited for without a limit.

**Test.** The story `a-claimant-that-misses-large-packets-keeps-the-others-waiting`.
