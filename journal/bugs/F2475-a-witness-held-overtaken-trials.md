# F2475: a witness held the trials of batches that were overtaken

**Found by** a model reading the fix of [F2067](F2067-refused-trials-kept-their-room.md).

**How it showed.** In the test world, a witness still held the trial of one batch long after the leader had gone on to the next. It could hold two beside the one in hand, for over two minutes. In a large zone each holds its pages, and the guide allows room for one.

**Cause.** Nothing tells a witness that a batch has come to nothing.

**Fix.** The next offer of changes does, since a leader offers one batch at a time. An earlier trial is let go 5 s later, unless a draft or a proposal names it. The batch stays on disk.

**Cost.** If its statement comes after all, the batch is applied again.

**Test.** `TestANewOfferEndsTheTrialOfABatchThatNothingNames`.
