# F2244: pruning at a short interval stops all changes

**Found by** a model testing the operator's tools.

**How it showed.** With `[keep]` on every node and an interval of 20 ms, no change was taken after a restart, until the pruned keys were ten minutes old.

**Cause.** Pruning kept 600 statements, and a leader needs the keys of ten minutes.

**Fix.** A replica keeps ten minutes by the certificates' times, and one older statement, whose certificate shows that nothing recent is gone. Neither a jump nor a hole makes it give those up.
A leader goes by that certificate, also where its present interval would call for more statements: `TestTenMinutesOfTheLogAreEnoughAtAnyInterval`.

**Cost.** Ten minutes of the log may pass a replica's `[keep]`.

**Tests.** `TestNoLimitPrunesWhatIsRecent` and the script `pruning-at-a-short-interval` fail without the fix.

**Still open.** Witnesses keep only 600 statements. If all of them prune within ten minutes, and all replicas lose their disks, changes wait for up to ten minutes. `TestBugEmptyReplicasWaitForKeysThatWitnessesHavePruned` shows it, and `TestBugReplicasThatLoseTheirDisksInTurnWaitForKeysThatWitnessesHavePruned`.
With `LeastAge` of ten minutes at the witnesses, both pass. That is one line in `internal/node/witness.go`. It is left out because no test or script could then see a real witness prune in under ten minutes: two tests of `deploy`, and several checks of full disks and power cuts, would need another build than the one that is shipped.
A model testing the fix showed that the disks may be lost one at a time, since a replica with a new disk fetches only about 600 statements. Its two patches failed. The checks `power-cuts`, `operate` and `pruned-rebuild` no longer have a replica that prunes in their time.
