# F708: an upgrade undoes what version 5 ordered after a restore

**How it showed.** A tester of F392's fix upgraded, rolled the replicas back to version 5 with a backup from before the upgrade, gave an order there, and upgraded again. The order was undone.

**Cause.** The restored log has no marker, so any escrow outranks it, and version 5 writes none. Since F392 a refusal is enough to make one.

**No fix is possible.** Let the escrow have a token that the log lacks. Either the backup is from before it was added, and it must come back, or version 5 has revoked it since the restore, and it must not.
The log's state keeps no revoked tokens, and other orders can make the two revisions equal. So after a compaction the leader sees the same in both cases. [F693](F693-an-upgrade-threw-out-rebuilt-replicas.md) tried to prefer such a log, and undid a confirmed removal.

**Tests.** `TestBugAnUpgradeUndoesWhatVersion5OrderedAfterARestore` is expected to fail.

**Still open.** If you roll the replicas back to version 5 and restore a backup or rebuild there, the next upgrade brings back the orders as they were before the rollback, and undoes those given since. The same goes for a restore or a rebuild while 40% of the witnesses are rolled back, where either the earlier orders or the later ones can be undone. Roll back with the data folders as they are, or check `halden token list` and `halden replica list` after the upgrade.
