# F708: an upgrade undoes what version 5 ordered after a restore

**How it showed.** A tester of F392's fix upgraded, rolled the replicas back to version 5 with a backup from before the upgrade, gave an order there, and upgraded again. The order was undone.

**Cause.** The restored log has no marker, so any escrow outranks it, and version 5 writes none. Since F392 a refusal is enough to make one.

**No fix is possible.** Let the escrow have a token that the log lacks. Either the backup is from before it was added, and it must come back, or version 5 has revoked it since the restore, and it must not.
The log's state keeps no revoked tokens, and other orders can make the two revisions equal. So after a compaction the leader sees the same in both cases. [F693](F693-an-upgrade-threw-out-rebuilt-replicas.md) tried to prefer such a log, and undid a confirmed removal.

**Tests.** `TestBugAnUpgradeUndoesWhatVersion5OrderedAfterARestore` is expected to fail.

**The end.** The proof shows that no replica can choose. It does not show that one must. A log that version 5 wrote last lacks a bit in its vote, and that mark now travels with the log to followers. If an escrow outranks such a log and has other orders, the leader stops, lists the differences, and waits for `--orders folder` or `--orders witnesses` (`authority/imported.go`). The cost is that a true old backup of version 5 needs that answer too. `TestAnImportThatIsAtOddsWithTheEscrowStopsAndAsks` takes the place of the marked test. A witness that keeps no escrow is no longer counted as if it did, which ends the other half.

With [one consensus](../one-consensus.md) no log travels to followers. The folder stays as it is until the question is answered, and the test runs the real releases.
