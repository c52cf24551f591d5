# F2001: a stale mirror vouched for a backup

**Found by** a model that played suspected losses on real processes.

**How it showed.** Two witnesses of four moved by `export`. Their earlier backups were then restored on the old machines, which had stayed up. Both signed twice, and the log forked.

**Cause.** A mirror that was no copy spared the sit-out of a restore, though the key had signed without it since.

**Fix.** The data folder notes where its mirror is. An export, and a start without that mirror, first take its mark away. A key can also sign on another machine after a sit-out, of which the old one hears nothing. So a mirror that has been idle for 15 s vouches only if seven in eight of the sampled peers show that the log has not gone on. See [the proof that files are the newest](../proof-that-files-are-the-newest.md).

**Cost.** A restore within a boot that takes longer than that, in a log that moves, now costs a sit-out.

**Test.** `TestAMirrorThatIsLeftBehindVouchesForNothing`, `TestAMirrorVouchesOnlyIfTheKeyCannotHaveSignedElsewhere`.
