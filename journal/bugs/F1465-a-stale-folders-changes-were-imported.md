# F1465: the waiting changes of a folder that was behind were imported

**How it showed.** By reading, before any release. The first leader published a change that only its own folder had, from a term of Raft that had been overtaken. It could undo a later one.

**Cause.** Imported backlogs all have the same feed, so the leader took its own for the newest.

**Fix.** Only the newest folder's changes are inherited, and only if the log has not gone on without it.

**Tests.** `TestOnlyTheNewestFoldersWaitingChangesAreImported`.
