# F5090: the archive of a closed log served nothing after a restart

**Found by** a model testing upgrades and disks. Release 0.8.0 has it.

**How it showed.** With the log's servers gone, a restarted archive said 503 to everything, for good. So nobody could check the history, or learn of the closing.

**Cause.** An archive served only once a server had shown it the head.

**Fix.** While no server answers, it serves what it holds by number, as a stranded witness does. It still gives no head and no lookup, since its disk may be old.

**Test.** `TestAnArchiveWithoutServersServesWhatItHoldsByNumber`.
