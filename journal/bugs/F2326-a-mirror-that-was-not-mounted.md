# F2326: a mirror that had missed a run vouched for a backup

**Found by** a model that tried to break the fixes to the witness.

**How it showed.** Two witnesses ran once while their mirrors' disks were not mounted, and were then restored. Both signed twice.

**Cause.** Nobody could take that mirror's mark. It then vouched on the word of two thirds of the peers, which were all behind.

**Fix.** A mirror that has been idle for 15 s is held to the rule for [an image](F2320-a-founders-first-backup.md): seven in eight must say that nothing later is published.

**Cost.** A witness that is restored in an outage signs only once that many are back.

**Test.** `TestAnIdleMirrorVouchesOnlyOnceNearlyAllPeersHaveAnswered`.
