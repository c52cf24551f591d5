# F2320: a founder's first backup signed twice

**Found by** a model that tried to break the fixes of F2001 to F2006.

**How it showed.** A backup from before the first start was restored where the peers that ran had seen no certificate. The witness signed twice, and a confirmed change got a rival. It came with the fix of [F2084](F2084-witnesses-from-images.md), before any release.

**Cause.** The ordinary sample was enough to believe that the log had not begun. With a threshold of three of five, that is the two who had missed it.

**Fix.** It takes seven in eight of the first 32 peers, and so all of a roster of up to eight.

**Cost.** A log whose witnesses come from images begins only once that many run, or their operators end the sit-out. If nearly all who signed go back to their images, nobody is left to tell that from a first start.

**Test.** `TestAFirstRecordThatIsPutBackWaitsForNearlyAllItsPeers`.
