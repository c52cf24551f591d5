# F1520: a leader that was cut off deposited a second full certificate

**How it showed.** In 10 simulated storms of 100, and in none of 100 under Raft, the replicas served another full certificate after they had lost their disks than before. Both were valid.

**Cause.** A former leader gives up what the witnesses do not hold yet ([F945](F945-a-full-certificate-on-one-disk.md)). Raft's leader stepped down when it was cut off. This one leads on until it hears of a successor, and so repeated its deposit for as long as the cut lasted.
Meanwhile the successor searched in vain, and served the first certificate. When the cut ended, the old deposit reached the witnesses before the news reached its leader, and took that one's place.

**Fix.** A replica closes, searches and deposits only while it knows that it had no successor 3 s ago, by the same word of a panel or of every replica that makes its head current ([`keeper.go`](../../internal/protocol/authority/full/collector.go)). Past that it gives up all that is not deposited. Its set's word would not do, since they may be cut off with it.

**Cost.** If a replica is away and the leader reaches no panel for 3 s, the last statement before that may get only its first certificate, once the witnesses are back.

**Tests.** `TestALeaderThatWasCutOffDepositsNoCertificateFromBefore` fails without the fix. With it, none of the same 100 storms fails.

**Later.** That fix rested on time: a deposit that was on its way for over 2 s defeated it. Witnesses now [refuse a former leader](../one-full-certificate.md), and the time-out and its cost are gone. The test stays.
