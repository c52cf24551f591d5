# F2044: a resolver stayed with a server that was cut off

**Found by** a model testing the connectors.

**How it showed.** A near archive lost its uplink, and the honest replica needed 1.1 s. A polling resolver kept the old zone for as long as it was watched, and a light one for 58 s. One 503 from the honest server did the same.

**Cause.** A head that lagged won after a firm second, or once each other server had failed once. The late answer was thrown away, so every call began afresh.

**Fix.** A lagging head wins only when every server has had its say, and an answer that comes after the caller has gone still raises the mark: [the rule](../the-slowest-server-is-heard-out.md).

**Cost.** While the log stands still, a server that hangs holds up a call for 10 s, in which a light resolver says SERVFAIL. For as long as calls then keep coming, each takes 1 s as before.

**Tests.** `TestTheSlowestServerIsHeardOut` and `TestALateAnswerCountsForTheNextCall`, which failed before.
