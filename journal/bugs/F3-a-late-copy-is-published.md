# F3: a late copy published a change twice, or one that had been refused

**How it showed.** A client sends copies of a change to several replicas. One that was paused for 70 s then put its copy in the log, after the others had forgotten their verdict.

**Cause.** A request had no age. Refusals were kept for a minute or 4,096 others, and keys for 65,536 changes.

**Fix.** One rule, in `authority/memory.go`: a replica knows since when it remembers every verdict, its *horizon*, and acts on no request from before that. The horizon is ten minutes back, and jumps to the present when the state is replaced or the log comes into doubt. A client says when it sent each copy, by the replica's own clock (`Halden-Sent`). A forwarded request says how far its sender's log was, and the leader holds that against its own horizon. An order is held against the last other order.

**Cost.** A refusal is repeated for ten minutes, where it was one, to a sender that gives no time. A client whose clock is wrong needs one more round trip. The replicated log and its files are unchanged, so the last release can still be gone back to.

**Tests.** `TestBugALargeChangeThatWasRefusedIsNotPublishedLater`, `TestBugALargeChangeThatWasSentOnceIsNotPublishedTwice`, `TestARefusalIsFinalHoweverLateACopyComes`, `TestALateForwardComesToNothing`, `TestALateCopyOfAnOrderDoesNotUndoALaterOne`, `TestARequestThatIsOlderThanTheMemoryComesToNothing`; the scripts `refused-change-published-after-a-pause` and `change-published-twice-after-a-pause`.

**Attack.** Without the horizon, 3 of 90 write storms found a refused change published, and without `AdmitsOrder` 9 found an order undone; each new test failed with its part taken out. A second reader broke the rule three ways: F189, F190 and F191.
