# F976: a leader skipped a stamped statement, and stamped another at its number

**How it showed.** One of 20,000 simulated storms. A cut-off replica had a statement 6 of its own that was never published. The other two published another, stamped 7, and lost their disks. That replica then led, and equivocated at 7.

**Cause.** Its inquiry found the stamped 7 before its ledger had the true 6. That 7 did not follow its own 6, so it was skipped, for good.

**Fix.** A report that does not follow a statement is skipped only for as long as that statement is in the chain ([`claim.go`](../../internal/protocol/authority/paxos/claim.go)).

**Cost.** None.

**Tests.** `TestAStampedStatementIsNotSkippedForOneThatWasNeverPublished` plays that story.

**Attack.** A reader found that such a report would have had no time to fetch its payload again. Its wait now begins anew; no test shows that.
