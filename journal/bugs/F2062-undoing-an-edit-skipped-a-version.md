# F2062: undoing an edit made the next version be skipped

**Found by** a model testing the connectors.

**How it showed.** Version 5, an edit, version 5 again with `--serial keep`, and another edit. Version 6 was not published, and all was said to be well.

**Cause.** The order that covers a put-back has the published serial, even an advanced one. Followers began their count anew from every order.

**Fix.** [The order](../what-the-serial-order-states.md) keeps both numbers: the cover, and the count from before it. A follower goes by the cover only for statements that it cannot read. A first fix kept the count in the followers' memory, and failed when all restarted.

**Cost.** One more order after each put-back. A leader of an earlier release drops the second number.

**Test.** `TestASerialThatWasAdvancedAndPutBackIsNotTaken`, `TestAfterARestartASerialThatWasPutBackIsStillNotTaken`, and `TestRandomHistories`, which has no exception any more.
