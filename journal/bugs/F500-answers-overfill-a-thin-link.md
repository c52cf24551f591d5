# F500: liars' questions still overfill a thin link now and then

**How it showed.** `TestAnswersThatLiarsHoldBackDoNotFillTheLink` (with `-large`) passes or fails with unrelated changes. Of seeds 1 to 4, two passed, one dropped 8 packets, and one dropped none and had a tick of 3,082 ms.
With that last seed and liars who ask nothing, no tick was late, but 4 packets were dropped: a few drops come from the round on the worst paths alone.
When the 500 liars ask for shards instead, a replica of 100 Mbit/s drops 50 packets in 12 s. No tick was late there.

**Cause.** Not fully known. All that were looked at were a replica's echoes of other replicas' probes. Its queue then held up to 96 ms, where the pacer means to allow about 50. The simulator adds what a busy thread has yet to send, which takes it past the limit of 100.
The pacer counts an answer that is held back as sent, so an echo can prove a rate that the link lacks. That does not explain the shards, which leave at once.

**Tried.** One change to the pacer, which failed. [F503](F503-questions-for-shards-shut-out-the-rest.md)'s fix took the flood's drops from 283 to 50.

**Tests.** `TestBugAnswersInShardsFillTheLink` is marked. It needs `-large` and over a minute, so CI leaves it out, like the first.

**Still open.** Hundreds of lying witnesses that ask for long answers can overfill the queue of a replica's link of 100 Mbit/s for a moment, so that it loses a few packets, and on the worst paths a tick can be just late. Give replicas 1 Gbit/s.
