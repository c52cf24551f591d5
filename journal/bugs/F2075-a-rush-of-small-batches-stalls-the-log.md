# F2075: one token's changes of 17 KB stall the log

**Found by** a model testing under stress.

**How it showed.** At 280 a second none got 429, one of 11,200 was confirmed, and another token's change took 50 s.

**Cause.** Waiting batches were bounded only by their bytes, which allowed 30,000 files. And the gate examined those of up to 32 KiB on the leader's goroutine.

**Fix.** A token's batches may take as much room as they leave, by number and by bytes: at most 64 wait. With that alone the leader still changed six to nine times in 40 s, so every batch is now examined in the background.

**Cost.** A sender of over 64 batches at once gets 429, and sends them again.

**Test.** `TestARushOfSmallBatchesIsToldToWaitAndKeepsOutNoOtherToken`.
