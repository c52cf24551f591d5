# F980: at a short interval, a repeat was published twice

**How it showed.** With ten statements a second and 70,000 other changes, a change that was sent again after 75 s was published again.

**Cause.** Keys lasted for 600 statements, and ten minutes were promised.

**Fix.** They last for as many statements as fill ten minutes. That alone fails if the interval was shorter before a restart, so a replica also reads the certificate at the boundary, and goes further back while that is too young (`forgettable` in `authority/memory.go`).

**Cost.** One certificate is read for each statement.

**Tests.** Two more cases of `TestBugARepeatIsPublishedTwiceInABusyZone`.
