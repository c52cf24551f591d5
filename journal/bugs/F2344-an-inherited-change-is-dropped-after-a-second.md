# F2344: a waiting change is dropped a second after a restart

**Found by** a model checking the fixes.

**How it showed.** After an outage and a restart of the replicas, a change with a 202 that needed version 7 was dropped before the new leader had settled on that version.

**Cause.** The fix of F2077 counted six statements. After an outage they come in one burst.

**Fix.** The log must also have gone on for 12 s by the clock.

**Cost.** A change that cannot be taken holds up the others for 12 s, and not for 6.

**Test.** `TestAnInheritedChangeIsNotDroppedAfterAFewSeconds` holds the length of the wait. The burst itself was played only with processes.
