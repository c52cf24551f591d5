# F380: when all replicas are busy, the lead goes round, and the log waits longer than if it had stayed

**How it showed.** `flood-and-drain` at 7048615, on a shared machine, 50 s after the last fault. In a flood all three replicas stalled, for up to 1.7 s. The leader gave up the lead four times in 19 s,
"because its disk or its network is slow", and then nobody led for 0.3 to 3.9 s. Six ticks were late, the worst at 14.3 s (B13). All 40 witnesses signed each of that statement's three stamps. Nothing was lost.

**Cause.** `considerTransfer` in `authority/fitness.go` resigns after 250 ms in which its round trip is well above what another replica last reported. Where all are busy by turns, one of them always looks better for a moment.
The election then runs over the same slow paths, and the next leader does the same. In the test, with waits of up to 700 ms, eight seeds have 2 to 11 elections in 40 s and gaps of up to 6.3 s; with that rule taken out,
none and 2.7 s. With waits of up to 300 ms the gaps are 2.8 s and 1.8 s. The rule is needed where only the leader is slow. No fix was tried.

**Tests.** `TestBugBusyReplicasPassTheLeadRound` is marked.

**Still open.** If all the replicas are overloaded at once, they pass the lead round, and statements can wait 10 s or more. Nothing is lost. Give each replica cores and a disk of its own.
