# F1120: damage that nobody read stayed on a witness for good

**How it showed.** [F870](F870-damage-that-nobody-had-read-counted-as-history.md) had left witnesses out. With 512 bytes of its index or history zeroed, a witness named no hole, and fetched nothing. A rebuild of the replicas has only the witnesses' copies.

**Fix.** A witness scrubs too, 4,096 statements a minute, from chores that it does anyway. Its first pass begins at a statement that its head's hash picks, so one that restarts often still gets to the oldest.

**Tried.** The replicas' scrub as it was takes 117 µs of CPU for a quiet statement, mostly to open and close files. At a pace that covers a year of the log in five days, that is 8 ms a second, where a quiet witness takes 5 ms in all.
So a sieve now reads the index and history 64 KiB at a time, checks each record, and leaves to the old reading only what does not pass (`ledger/sieve.go`). That takes 3.5 µs. Both figures are from three runs over a folder of 40,960 statements in the page cache.

**Cost.** During a pass, 0.24 ms of CPU a second, and one wake-up a minute when the job ends. A week's rest follows. Replicas use the sieve too, and read a year back in 13 minutes instead of 3.4 hours.

**Tests.** `TestAWitnessMendsDamageThatNobodyReads` fails without the fix. `TestAScrubFindsAnyDamagedByte` holds the sieve to what a look-up finds.
