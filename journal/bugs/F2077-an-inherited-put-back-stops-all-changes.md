# F2077: an inherited put-back of the serial stops all changes

**Found by** a review of the design, and shown with processes by a model testing the authority.

**How it showed.** A zone with a lower serial waited when two replicas of three died. With 81 of 101 witnesses the third published statements, but took no change, and named no problem.

**Cause.** As in F2076. A put-back waits until the highest serial is safely in escrow, which a lone replica cannot show with so few witnesses. Nothing ended that wait.

**Fix.** An inherited change that the gate puts off, for any reason, is dropped once the log has gone on for 12 s and six statements with nothing else to publish. Meanwhile the status gives the reason.

**Cost.** Other changes wait for that long, and the put-back must be sent again.

**Test.** `TestAnInheritedChangeThatMustWaitHoldsUpOthersOnlyForAWhile`.
