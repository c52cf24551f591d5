# F3840: a starved light resolver outgrew its memory

**Found by** `TestALightResolverStaysUnder48MiB`, on 32 cores with a load of over 500.

**How it shows.** Under a flood, with little CPU, a light resolver took up to 51 MiB, and answered under half of the questions. No answer was wrong.

**Cause.** There were two. Go counts against its memory limit what it has mapped for the profiler, and for each processor that ran before the resolver cut them to two. That was 2.6 to 7.6 MiB of the 17, so the collector ran without a pause.
Requests then timed out. Large proofs take turns, and a request that had timed out went on waiting for its turn, with its buffer and its stack. There were 297 goroutines, where 32 requests need about 110.

**Tests.** That one, and `TestACallThatHasEndedNoLongerWaitsForItsTurn`.

**Fix.** The limit is 16 MiB beyond those mappings, and a request that is cancelled stops waiting. [The figures](../answering-an-isp.md#room-for-a-light-resolvers-heap).
