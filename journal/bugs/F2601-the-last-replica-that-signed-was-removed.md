# F2601: the last replica that could sign was removed

**Found by** a model testing the operator's tools.

**How it showed.** The standbys' ssh-agents were empty. `halden replica list` said that they vote, and `halden replica remove` of the leader succeeded, with the advice to destroy its key. The log stopped. Release 2b0540e1 does the same.

**Cause.** Neither asked whether a replica signs.

**Fix.** A replica votes only while it signs with the key in office. Without `--force`, a removal waits until one that stays does.

**Cost.** None. A replica of an earlier release is taken to sign.

**Test.** `TestTheLastReplicaThatSignsIsNotRemoved`.
