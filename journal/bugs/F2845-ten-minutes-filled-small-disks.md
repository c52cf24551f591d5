# F2845: ten minutes of the log filled the witnesses' small disks

**Found by** a model that tried to break the second fix of [F2244](F2244-pruning-at-a-short-interval-stops-changes.md), which caused it. No release has it.

**How it showed.** At an interval of 50 ms, four witnesses had disks that held their `[keep]` twice over, but not ten minutes. They filled up, and the log stopped. A lower limit freed nothing.

**Cause.** Age goes by the head's time, which stands still with the log.

**Fix.** A witness keeps those minutes only while its disk has more free than its history takes, and takes its writes. Otherwise only its limit counts, as before.

**Cost.** One look at the free space for each statement, at a witness with limits. If all witnesses have such disks, replicas that all lose theirs wait up to ten minutes before they take a change.

**Tests.** `TestWhatIsRecentIsPrunedBeforeItFillsTheDisk`, `TestWhatIsRecentIsPrunedOnceAQuotaIsFull`, the check `first-limit-on-a-full-disk`, and the tester's script on disks of 16 MB.
