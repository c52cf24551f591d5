# F2062: undoing an edit made the next version be skipped

**Found by** a model testing the connectors.

**How it showed.** Version 5, an edit, version 5 again with `--serial keep`, and another edit. Version 6 was not published, and all was said to be well.

**Cause.** The order that covers a put-back has the published serial, even an advanced one. Followers began their count anew from every order.

**Fix.** A follower that has read the log itself keeps its count, unless the operator sets it. One that has seen the primary below the highest serial raises an alarm when it reaches that serial.

**Still open.** If every replica restarts after the put-back, none knows that the serial was advanced. Versions up to it are refused, and the one with that very serial is passed over in silence if it was made before the restart. An exact fix needs the order to keep both numbers.

**Cost.** None.

**Test.** `TestASerialThatWasAdvancedAndPutBackIsNotTaken`. `TestBugAfterARestartASerialThatWasPutBackCountsAsTaken` is expected to fail.
