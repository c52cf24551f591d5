# F707: no handover came while a replica led that was added after the newcomers had started

**How it showed.** A tester of the core added a replica while a proposal waited. Once that one led, the approved roster never took office, and the other replicas said that all were ready.

**Cause.** Only the witnesses in office were told of a new replica. It never heard the newcomers, and so never counted them.

**Fix.** A replica that counts too few of the next roster as ready asks the others, every 10 s, to introduce it to the newcomers that they hear (`directory/introduce.go`).

**Cost.** While a proposed roster is short of its threshold, each newcomer gets a packet in 10 s for each pair of replicas. The request is a `Rally` that names nobody.
A leader of an earlier release takes that for an ordinary one, and introduces no newcomer.

**Tests.** `TestAReplicaThatIsAddedAfterTheNewcomersHaveStartedHandsOver` failed before and passes now, and so does the tester's case.
