# F2808: a lone replica on a slow link never led

**Found by** a model checking a record of the core, with processes. Release 2b0540e1 does the same.

**How it showed.** One replica was left, with a round trip of 1.1 s to the witnesses and no loss. It made no statement in 60 s, and its status named no problem. At 0.9 s it went on in 6 s.

**Cause.** A minority claims only once a poll of the witnesses shows that the log stands still. A poll lasted one second, and later answers were ignored.

**Fix.** [`poll.go`](../../internal/protocol/authority/election/poll.go). Late answers to the last four unanswered polls are counted. If over a quarter of one come, the next polls last half as long again as that took, until one is answered sooner or not at all.

**Cost.** On such a link a poll lasts up to 6 s. Beyond a round trip of about 4 s, a minority still does not claim.

**Tests.** `TestALoneReplicaOnASlowLinkLeads` and `TestALoneReplicaOnASlowLinkToItsOnlyWitnessLeads`.
