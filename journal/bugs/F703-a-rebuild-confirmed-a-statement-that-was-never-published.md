# F703: after a rebuild, changes were confirmed that are in no statement

**How it showed.** A tester of the core cut a leader off under load, and killed it. Over 3,600 statements later the other two lost their disks, and all three were rebuilt.
A sender that repeated its change got 200 and a statement's number, and the change was nowhere in the log (B28, D3, D27, D79).

**Cause.** The old leader's log ended in statements that had never been committed. A rebuild reads back only so far, and to adopt a later statement releases all earlier ones as published, compared with the ledger or not.

**Fix.** Before it skips any statement, the leader retracts those of its own that it has not found in the ledger (`retractUnmatched` in `authority/adopt.go`). Their changes are then dropped with the backlog.
It does so by adopting a statement with no bytes, which earlier releases apply in the same way.

**Cost.** One more entry in such a rebuild.

**Tests.** `TestARebuildConfirmsNothingOfAStatementThatWasNeverPublished` failed before and passes now.
