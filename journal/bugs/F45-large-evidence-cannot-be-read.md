# F45: a change hidden in a large batch left evidence that nothing could read

**How it showed.** With a batch of over 50 MB, `halden verify` refused the witness's file, the witness lost it at a restart, and a monitor saw none of that server's other evidence.

**Cause.** A file was limited to 64 MiB, and holds in base64 a payload of up to 256 MiB and its proof. A client took `/evidence` whole or not at all.

**Fix.** The limit is what a file can take, 2 GiB. Nodes serve the largest file last, a client keeps the whole files of an answer that is cut off, and `halden verify` goes on after a file that fails. So
that no server can make a monitor read gigabytes, it reads past 64 MiB only for a statement that the authority has stamped and that is not in the log, and then three times that statement's payload.

**Cost.** `halden verify` may need several times the file's size in memory. A monitor's pass waits for a large file, for as long as it would take at a megabyte a second. If the link is slower, or
the proof is larger than the allowance, the pass fails, names the server, and says to fetch the file for `halden verify`. Earlier releases still cannot read such a file.

**Tests.** `TestBugAChangeHiddenInALargeBatchLeavesNoEvidenceThatCanBeRead`, `TestBugAWitnessServesEvidenceThatNobodyCanRead` and `TestBugLargeEvidenceCannotBeReadAndHidesTheRest`, the
first cases, failed before and pass now. The last now demands both files, and not just one.

**Attack.** The monitor exited with 0 when such a file broke off, and when no server's evidence could be read at all. Now both fail the pass; the first only if the accused statement has the authority's
stamp and is not in the log 5 s later, so that one liar cannot do it (`TestEvidenceThatCannotBeFetchedIsNotAllWell`, which failed before).
