# F72: a few liars shut out every witness's large messages

**How it showed.** Five liars began messages and never finished them, and the node took nothing of over 32 KiB from any witness for 10 to 20 s. 140 did so for good, and a rebuild never ended.

**Cause.** All witnesses drew on one room of 4 MiB, first come, first served. And replay never asked for less than it had failed to get.

**Fix.** A witness that the node has asked for something has room for a whole message for 10 s, whatever others hold. Only what is beyond a witness's own 32 KiB counts against the common room. When that is short, messages that have been unfinished for 2 s are dropped. Every fourth try, replay asks for half as much.

**Cost.** Each liar that a node has asked can hold 288 KiB, so 500 can hold 144 MB of a replica that asks everyone. Liars who keep sending a node 16 Mbit/s can still keep out large messages for which it has not asked. Gossip counts as asking, so evidence gets through.

**Tests.** `TestBugFiveLiarsShutOutEveryLargeMessage`, `TestBugAFewPacketsKeepLargeMessagesOutForGood` and `TestBugLiarsWhoHoldTheRoomHoldUpARebuild`, the first cases, failed before and pass now. `TestAnAnswerHasRoomWhateverLiarsHold` has 500 liars.

**Attack.** `TestNothingRestsOnALongMessageThatWasNotInvited` shows that every kind which liars can still keep out is an invited answer, or comes from the leader too.
