# F500: liars' questions overfilled a thin link now and then

**How it showed.** `TestAnswersThatLiarsHoldBackDoNotFillTheLink` (with `-large`) passed or failed with unrelated changes: at 39cba5d a leader of 100 Mbit/s dropped 56 packets. When the 500 liars asked for shards instead, it dropped 561.

**Cause.** The link's queue was up to 45 ms longer than the pacer believed, and a full link works off such an error only by a tenth of its rate. A trace of every packet showed two sources, and a test of the pacer alone a third.

- The pacer took the time at which it saw an echo, less the round trip, for the time at which the probe had left. An echo that had waited for a busy thread so proved later probes, and the bursts before them.
- A leader asked for holders, and deposited full certificates, beside the pacer. That is up to 25 ms of such a link at once.
- An answer that its receiver holds back is charged, and never leaves. Echoes so proved a rate of 40 MB a second, and the next proposals made a queue of 190 ms.

**Fix.** An echo says when its probe left. All that a replica sends to a witness is charged, whichever part sends it (`pacer/net.go`). And only bytes that the transport has written prove a rate.

**Cost.** None was seen in the waits: the worst tick of the two tests took 2,876 ms before. A replica of over 100 Mbit/s takes long answers for a fifth less proof of its speed, since their free repeats no longer count.

**Tests.** The three tests of `pacer/queue_test.go` each fail without their rule. Both tests above drop no packet, and CI now runs them ([F720](F720-ci-missed-tests.md)).
The simulator still adds to a queue what a busy thread has yet to send, so it is somewhat harder on echoes than a real link.
