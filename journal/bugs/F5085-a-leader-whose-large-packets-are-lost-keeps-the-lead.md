# F5085: a leader whose large packets were lost kept the lead

**Found by** a model testing the core under faults, in 0.8.0.

**How it showed.** The leader's path to the witnesses lost packets of over 1,000 bytes, and the log stopped. At 1,200 bytes ticks went on, but no batch was published, and the status said that all was well. The log also stopped if one replica of three was down, and large packets to the other standby were lost.

**Cause.** A leader gave way by its poll and its hellos, which are tiny packets. Nothing looked at a statement or an offer that made no progress. It resigned over uncopied plans only if most replicas were able without it.

**Fix.** [A leader is judged by its headway](../a-leader-is-judged-by-its-headway.md). It lets an able replica try once a statement has stood for 5.7 s, a batch or a roster for 8 s, or a write of the orders for 23 s.
A batch adds a second for each MB, and the status is not well while one stands. A leader whose only standby gets no plan renews its ballot, since in a set of two it waits for nobody.

**Cost.** The log stands for about 6 s first, or 2 s in the last case. If the fault is the witnesses' and their hellos do not show it, the lead goes round in vain, ever more rarely.
Each change empties the gate, and a successor confirms no order until the waiting statement is published.

**Tests.** Those of `headway_test.go` in the authority. Five failed before, and two bound the cost. The three stories are right.
