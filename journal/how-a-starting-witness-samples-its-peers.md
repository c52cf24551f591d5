# How a starting witness samples its peers

The design: ask a random sample of 32, which only ever grows, until two thirds of it have answered. It does not say when to grow,
and growing is both less useful and more dangerous than it sounds.

**Growing cures bad luck, and nothing else.** With a quarter dead, about one first sample in six has fewer than 22 alive, and a
larger one tends to 75%. With 40% dead a larger one tends to 60%, and gets *less* likely to finish. That is no loss, because the log needs
70% and is waiting too. It is also no accident that can be tuned away: 40% of the witnesses may be quick liars, and a rule that
finishes on 60% of answers has little room left to keep them out. The danger is a sample that doubles on a timer through an outage or a slow
restart of everything: 2,000 witnesses would end up making four million handshakes.

What it does instead:

- The order of asking is drawn once. The start is complete when **any prefix** of that order, from 32 up, is two thirds answered.
  That gives liars nothing that growing one peer at a time would not, and a witness never waits for peers that it has only just added.
- It **doubles** only when answers have stopped coming, and their share is within three standard deviations of a network with just
  its threshold alive. Otherwise it adds one peer a second.
- The silent are asked again every 800 ms, the later ones in the order less often, so the end of an outage is soon noticed. A
  peer that asks *us* has just come up, and is asked back straight away.

`TestTheSampleAtFullSize`, 1,000 starts among 2,000 witnesses, in rounds of 400 ms:

| peers that answer | rounds | starts complete | mean peers asked |
| --- | --- | --- | --- |
| 95% | 1 | 1,000 | 32 |
| 75% | 5 | 993 | 37 |
| 60% (an outage) | 150 | 440 | 202 |
| 40% (liars, and no honest peer heard) | 25 | 2 | 51 |

The seven slow starts at 75% are well inside the hundred witnesses between "able" and the threshold. The two at 40% are the
price of a sample of 32, and are in the threat model.

**The first sample alone was too much.** We had guarded against growth, and guessed that 32 handshakes a witness would take about 4 s
of 32 cores. The first start of 2,000 witnesses behind the lab's network never published: the 64,000 handshakes starved the
replicas, timed out and were tried again. The transport now carries the question and its answer as signed packets without a
connection. The witness's part is to keep the answer small and rare: no changes, no certificate unless the asker is behind, no
statement that it has neither signed nor seen contested, half the rate of retries, and friends added one a second.

**Two thirds is wrong for other thresholds.** A roster of 50 with a threshold of 26 should publish with 26 alive, but after a
restart none of them would ever hear from two thirds. The share needed is now the smaller of two thirds and (t − 1)/(n − 1). It stays
above the share of liars that such a roster tolerates, (2t − n)/n. (`TestTheWholeNetworkRestartsWithJustItsThreshold`)

**Addresses come from the replicas.** So with the whole authority gone, a witness that restarts cannot sample, never counts as
caught up, and answers 503, just when its copy of the log matters most. Serving after a timeout would let an old disk answer.
Instead it keeps the addresses of its last sample, and if no replica speaks, catches up from those. That is enough to serve, and
never to sign: a list that an old disk supplies is not a fresh draw. (`TestSignersServeAfterARestartWithoutTheAuthority`)

**A newcomer cannot sample early,** because the old roster does not let it connect. It draws its sample when it verifies the
handover's certificate, and the proposal that arrives meanwhile waits for it.

**A slow answer shortened the sit-out.** A wiped witness worked out its start by a peer's clock as that clock, less its own uptime when
the answer *arrived*. So the answer's delay counted as time sat out. Its own clock normally covers for that, but not if it is slow, and
we had taught the simulator to allow for it instead of mending it. The question now carries the uptime, and the answer repeats it,
so delay can only lengthen the wait (`TestNorDoSlowAnswersWithASlowClock`). The simulator allows nothing for delay any more. It excuses only as
much as the witness's own clock *and* the median of the answers that it really got were both slow, which no witness could see through.
The stricter check did not find the old mistake in 600 seeds: only the test does. It does catch a witness that ignores its
peers' clocks, in `TestClocksGoSlowDuringASitOut`.
